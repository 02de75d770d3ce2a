#!/usr/bin/env python3
"""A busy pipe's ingest is killed, and the source is sealed so that another pipe can follow. The frames of the open batch are lost, so a gap
must be listed and named. With `control` the pipe is closed instead, and there must be none."""

import subprocess as sp
import time

from lib.base import CONTROL, D, S, main, must, spawn, until
from lib.frames import HEADER, records, scan
from lib.live import gaps, problems
from lib.local import cli, source, up


def body():
    up("--keepers", 1, workers=1)
    pipe = spawn("pipe", S, "ingest", "--dir", D, "-r", "west=-", stdin=sp.PIPE, bufsize=0)
    pipe.stdin.write(HEADER)
    for n in range(1, 251):
        time.sleep(0.01)
        pipe.stdin.write(records((time.time(), it) for it in scan(f"10.5.5.{n}")))
    assert until(lambda: (source("west") or {}).get("accepted"), 30, 0.1), "the pipe has not begun"
    pipe.stdin.close() if CONTROL else pipe.kill()
    pipe.wait(30)
    must(cli("seal", "west"))
    assert until(lambda: source("west")["standing"] == "ended", 30, 0.1), "it has not ended"
    told = [bool(gaps(source("west"))), "frames_missed" in problems()]
    return told != [not CONTROL] * 2 and f"a gap is listed, and named: {told}"


main(body)
