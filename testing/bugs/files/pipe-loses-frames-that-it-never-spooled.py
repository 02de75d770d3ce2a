#!/usr/bin/env python3
"""A busy pipe's ingest is killed, and the next one reads on from a new pipe. The frames of the open batch are in no count and
no listed gap. With `held`, a pipe beside a tap stops amid a frame for 16 s instead, and the frames after that must not be `late`.
With `control`, the pipe is quiet for 2 s before the kill, or holds its frames for 2 s."""

import subprocess as sp
import sys
import time

from lib import live
from lib.base import CONTROL, D, S, main, spawn, until
from lib.frames import HEADER, records, scan
from lib.local import expect, source, up, wait_for_taps
from lib.taps import tap


def start(name):
    pipe = spawn(name, S, "ingest", "--dir", D, "-r", "west=-", stdin=sp.PIPE, bufsize=0)
    pipe.stdin.write(HEADER)
    wait_for_taps("west")
    return pipe


def burst(n):
    return records((time.time(), it) for it in scan(f"10.5.5.{n}"))


def hold(pipe):
    held = burst(2)
    pipe.stdin.write(held[:9])
    time.sleep(2 if CONTROL else 16)
    pipe.stdin.write(held[9:])
    return 60


def crash(pipe):
    for n in range(2, 100):
        time.sleep(0.01)
        pipe.stdin.write(burst(n))
    time.sleep(2 * CONTROL)
    pipe.kill()
    pipe.wait()
    start("again")
    return 99 * 30


def body():
    up("--keepers", 1, workers=1)
    if "held" in sys.argv:
        tap("east", witness=False)
        live.ingest("tap", "east")
        live.await_sources("east")
        expect("west")
    pipe = start("pipe")
    pipe.stdin.write(burst(1))
    assert until(lambda: source("west")["accepted"] == 30, 30, 0.1)
    sent = hold(pipe) if "held" in sys.argv else crash(pipe)
    if not until(lambda: source("west")["accepted"] == sent, 8, 0.2):
        return f"{source('west')['accepted']} of {sent} frames are accepted"


main(body)
