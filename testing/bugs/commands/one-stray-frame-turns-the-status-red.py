#!/usr/bin/env python3
"""docs/monitoring.md: `source_late` names a pipe that offers only frames that are out of order. One stray frame is enough.

A quiet pipe gives 300 good frames, and then one that is 8 s old. For 30 s the cluster is "not keeping up", and says that the source "has all
its frames refused". With `control` a good frame comes with the stray one."""

import subprocess as sp
import time

from lib.base import CONTROL, D, S, main, spawn
from lib.clients import scan, until, up
from lib.frames import HEADER, records
from lib.local import status


def body():
    up("--shards", 8)
    pipe = spawn("pipe", S, "ingest", "--dir", D, "-r", "west=-", stdin=sp.PIPE, bufsize=0)
    pipe.stdin.write(HEADER + records(scan(time.time() - 1, 0, 200) + scan(time.time(), 1, 100)))
    assert until(lambda: status()["packets"]["accepted"] == 300)
    time.sleep(1)
    pipe.stdin.write(records(scan(time.time() - 8, 2, 1) + scan(time.time(), 3, int(CONTROL))))
    assert until(lambda: status()["packets"]["refused"] == 1)
    time.sleep(3)
    now = status()
    return not now["keeping_up"] and f"1 frame of 301 was refused, and the status says {now['problems']}"


main(body)
