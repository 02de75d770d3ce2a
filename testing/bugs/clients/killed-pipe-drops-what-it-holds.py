#!/usr/bin/env python3
"""An ingest with `--shed` reads a scan from a pipe in an outage, and is killed 3 s later. Those frames are in no spool and no count.
With `control` it lives on."""

import subprocess as sp
import time

from lib.base import CONTROL, D, S, main, spawn
from lib.clients import T0, scan, source, until, up
from lib.frames import HEADER, records
from lib.local import N, sig, start, status


def body():
    up()
    pipe = spawn("pipe", S, "ingest", "--dir", D, "-r", "west=-", "--shed", stdin=sp.PIPE, bufsize=0)
    pipe.stdin.write(HEADER + records(scan(T0, 0)))
    assert until(lambda: status()["packets"]["accepted"] >= 29)
    keepers = [name for name in N if "keeper" in name]
    sig("KILL", *keepers)
    pipe.stdin.write(records(scan(T0 + 1, 1)))
    time.sleep(3)
    if not CONTROL:
        pipe.kill()
    start(*keepers)
    is_counted = until(lambda: source("west")["accepted"] + source("west")["refused"] >= 59, 8)
    return not is_counted and "the second scan's frames are neither accepted nor refused"


main(body)
