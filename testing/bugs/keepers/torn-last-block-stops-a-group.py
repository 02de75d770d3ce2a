#!/usr/bin/env python3
"""The power fails while all three keepers append to the alert log. On each disk the block that the log ends in cannot be read until it is
written again. Each keeper has a copy of that block, but waits for a peer, so the alert log never gets a leader again.
Arguments: `control` leaves junk in that block instead. `next` tears the block after it, which only the lost append had reached.
`copy` also tears the copy that was being written."""

import glob
import os
import sys
import time

from lib.base import CONTROL, main, say
from lib.core import cli, data, faulty_disk, sig, up, verdict
from lib.local import start

KEEPERS, BLOCK = ["keeper-1", "keeper-2", "keeper-3"], 4096


def overwrite(path, at):
    with open(path, "r+b") as file:
        file.seek(at)
        file.write(b"\x5a" * BLOCK)


def body():
    up("--workers", 2)
    assert cli("ingest", "-r", "gen:seed=1,rate=20k,seconds=3", "--wait").returncode == 0
    before = cli("alerts").stdout
    assert before
    time.sleep(1)
    sig("KILL", *KEEPERS)
    for k in KEEPERS:
        folder, (env, faults) = data(k) + "/alert-log", faulty_disk(k)
        path = sorted(glob.glob(folder + "/*.log"))[-1]
        at = len(open(path, "rb").read().rstrip(b"\0")) // BLOCK * BLOCK + BLOCK * ("next" in sys.argv)
        overwrite(path, at)
        if "copy" in sys.argv:
            overwrite(min(glob.glob(folder + "/last-block*"), key=os.path.getmtime), 0)
        if not CONTROL:
            open(faults + "/torn_sector", "w").write(f"{os.stat(path).st_ino} {at}")
        start(k, env=env)
    r = cli("keepers", "wait", t=15)
    say("keepers wait:", r.returncode, "|", verdict())
    if r.returncode:
        return "the alert log has no leader after 15 s"
    return cli("alerts").stdout != before and "the log has changed"


main(body)
