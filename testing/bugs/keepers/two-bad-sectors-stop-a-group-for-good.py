#!/usr/bin/env python3
"""Two of three keepers each have one unreadable sector in the alert log, and all three restart, as after a power cut. The third has a whole
copy. Each of the two waits for the other's answer and gives none itself, so the alert log never gets a leader again.
Argument: `control` flips a byte at those places instead, which is repaired from the third at once."""

import glob
import os
import time

from lib.base import CONTROL, main, say
from lib.core import cli, data, faulty_disk, flip, sig, up, verdict
from lib.local import start


def body():
    up("--workers", 2)
    assert cli("ingest", "-r", "gen:seed=1,rate=20k,seconds=10", "--wait").returncode == 0
    before, held = cli("alerts").stdout, []
    time.sleep(1)
    sig("KILL", "keeper-1", "keeper-2", "keeper-3")
    start("keeper-1")
    for k, at in ("keeper-2", 8192), ("keeper-3", 16384):
        path, (env, faults) = sorted(glob.glob(data(k) + "/alert-log/*.log"))[0], faulty_disk(k)
        held.append(open(path))  # keeps the inode's number from being used again
        if CONTROL:
            flip(path, at)
        else:
            open(faults + "/bad_sector", "w").write(f"{os.stat(path).st_ino} {at}")
        start(k, env=env)
    r = cli("keepers", "wait", t=20)
    say("keepers wait:", r.returncode, "|", verdict())
    if r.returncode:
        say(
            "presume-lost:",
            (lambda r: (r.returncode, r.stderr[-300:]))(cli("keepers", "presume-lost", "keeper-3", t=20)),
        )
        return "the alert log is not repaired within 20 s, though keeper-1 has it whole"
    return cli("alerts").stdout != before and "the log has changed"


main(body)
