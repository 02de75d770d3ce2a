#!/usr/bin/env python3
"""Two of three keepers cannot read the first sector of the alert log's file, and all three restart. Their last writes are readable, and the third has a whole copy,
so crates/replica/README.md says that they are repaired. With `control` the third sector is unreadable instead."""

import glob
import os
import time

from lib.base import CONTROL, main, say
from lib.core import cli, data, faulty_disk, sig, up, verdict
from lib.local import start


def body():
    up("--workers", 2)
    assert cli("ingest", "-r", "gen:seed=1,rate=20k,seconds=10", "--wait").returncode == 0
    before, held = cli("alerts").stdout, []
    time.sleep(1)
    sig("KILL", "keeper-1", "keeper-2", "keeper-3")
    start("keeper-1")
    for k, at in [(k, 8192 if CONTROL else 0) for k in ("keeper-2", "keeper-3")]:
        path, (env, faults) = sorted(glob.glob(data(k) + "/alert-log/*.log"))[0], faulty_disk(k)
        held.append(open(path))  # keeps the inode's number from being used again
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
