#!/usr/bin/env python3
"""One sector of one keeper's alert log cannot be read (EIO), which is how disks report most damage. A flipped byte there is repaired
from the peers, but this replica tries to open the same file again for ever. A later restart of another keeper then stops all alerts.
Argument: `control` flips a byte at that place instead."""

import glob
import os
import time

from lib.base import CONTROL, main, say
from lib.core import cli, data, faulty_disk, flip, sig, up, verdict
from lib.local import parse, start


def body():
    up("--workers", 2)
    k = "keeper-3"
    assert cli("ingest", "-r", "gen:seed=1,rate=20k,seconds=10", "--wait").returncode == 0
    before = parse(cli("alerts").stdout)
    time.sleep(1)
    sig("KILL", k)
    path, (env, faults) = sorted(glob.glob(data(k) + "/alert-log/*.log"))[0], faulty_disk(k)
    _held = open(path)  # keeps the inode's number from being used again
    if CONTROL:
        flip(path, 16384)
    else:
        open(faults + "/bad_sector", "w").write(f"{os.stat(path).st_ino} 16384")
    start(k, env=env)
    r = cli("keepers", "wait", t=30)
    say("keepers wait:", r.returncode, "|", verdict())
    if r.returncode == 0:
        return parse(cli("alerts").stdout) != before and "the log has changed"
    sig("KILL", "keeper-1")
    start("keeper-1")
    time.sleep(15)
    say("15 s after a restart of keeper-1:", verdict())
    return "the replica is not repaired within 30 s"


main(body)
