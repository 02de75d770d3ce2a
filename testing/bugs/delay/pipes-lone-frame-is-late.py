#!/usr/bin/env python3
"""Beside a tap, a pipe gives its first frame, and its next 16 s later. Both must be accepted. With `control` it gives two at first."""

import subprocess as sp
import time

from lib import live
from lib.base import CONTROL, D, S, main, spawn, until
from lib.frames import HEADER, records, scan
from lib.local import expect, source, up, wait_for_taps
from lib.taps import tap


def body():
    up("--keepers", 1, workers=1)
    tap("east", witness=False)
    live.ingest("tap", "east")
    live.await_sources("east")
    expect("west")
    pipe = spawn("pipe", S, "ingest", "--dir", D, "-r", "west=-", stdin=sp.PIPE, bufsize=0)
    pipe.stdin.write(HEADER)
    wait_for_taps("west")
    frames, first = scan("10.5.5.1"), 2 if CONTROL else 1
    pipe.stdin.write(records((time.time(), it) for it in frames[:first]))
    time.sleep(16)
    pipe.stdin.write(records((time.time(), it) for it in frames[first:]))
    if not until(lambda: source("west")["accepted"] == len(frames), 20, 0.2):
        return f"{source('west')['accepted']} of {len(frames)} frames are accepted"


main(body)
