#!/usr/bin/env python3
"""An ingest with `--shed` reads a scan from a pipe in an outage, and is killed 3 s later. Those frames are in no spool and no count,
though the source's ingest is started again, on a pipe with no frames. With `control` it lives on.
With `sealed`, the source is sealed before that start, whose pipe then brings a third scan."""

import subprocess as sp
import sys
import time

from lib.base import CONTROL, D, S, main, spawn
from lib.clients import T0, scan, source, until, up
from lib.frames import HEADER, records
from lib.local import N, cli, sig, start, status


def body():
    is_sealed = "sealed" in sys.argv
    up()
    pipe = spawn("pipe", S, "ingest", "--dir", D, "-r", "west=-", "--shed", stdin=sp.PIPE, bufsize=0)
    pipe.stdin.write(HEADER + records(scan(T0, 0)))
    assert until(lambda: status()["packets"]["accepted"] >= 29)
    keepers = [name for name in N if "keeper" in name]
    sig("KILL", *keepers)
    pipe.stdin.write(records(scan(T0 + (5 if is_sealed else 1), 1)))
    time.sleep(3)
    if not CONTROL:
        pipe.kill()
    start(*keepers)
    if is_sealed:
        assert cli("seal", "west").returncode == 0
    if not CONTROL:
        again = spawn("again", S, "ingest", "--dir", D, "-r", "west=-", "--shed", stdin=sp.PIPE, bufsize=0)
        again.stdin.write(HEADER + records(scan(T0 + 9, 2) if is_sealed else []))
    is_counted = until(lambda: source("west")["accepted"] >= 59 + 30 * is_sealed, 8)
    return not is_counted and "the second scan's frames are not accepted"


main(body)
