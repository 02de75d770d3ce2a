#!/usr/bin/env python3
"""`seine expect NAME` holds time for "the tap, file or pipe" of that name, so that none of its frames is late.

The tap west has been stopped in good order, and its sensor goes on as a pipe, which beside the tap east must be announced.
With `control` the pipe has a name that no tap has had."""

import subprocess as sp
import time

from lib import base, operator
from lib.base import CONTROL, D, must, say
from lib.frames import HEADER, records, scan
from lib.local import wait_for_taps
from lib.operator import cli
from lib.operator_rig import watched_tap
from lib.taps import tap

NAME = "other" if CONTROL else "west"


def pipe():
    frames = HEADER + records([(time.time() + i / 1e4, f) for i, f in enumerate(scan("10.50.0.1"))])
    r = sp.run(
        [base.S, "ingest", "--dir", D, "-r", NAME + "=-", "--wait"], input=frames, capture_output=True, timeout=30
    )
    say(r.returncode, r.stderr.decode())
    return r.returncode == 0


def body():
    operator.up("--shards", 16)
    watched_tap()
    tap("west", witness=False)
    operator.ingest("west", "west"), wait_for_taps("west"), time.sleep(1)
    operator.end("west", sig=15)
    say(must(cli("expect", NAME)).stderr)
    if pipe():
        return
    # As the refusal advises.
    must(cli("seal", NAME))
    if pipe():
        return
    must(cli("expect", NAME))
    return not pipe() and "the pipe is refused after `expect`, after `seal`, and after both"


operator.main(body)
