#!/usr/bin/env python3
"""An ingress reads a pipe and a tap, and is reloaded, so its successor has only the tap. The operator seals the tap. The successor says so and exits
with 1. The old process takes that for a crash and starts another, which opens the sealed source again. With `control` there is no reload."""

import signal
import struct
import subprocess as sp
import time

from lib.base import CONTROL, D, S, log, main, spawn
from lib.live import await_sources, source, up
from lib.local import cli, expect
from lib.taps import tap


def body():
    up()
    tap("east", witness=False)
    expect("pipe")
    old = spawn("ingest", S, "ingest", "--dir", D, "--ring", "96MiB", "-i", "east", "-r", "pipe=-", stdin=sp.PIPE)
    old.stdin.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
    old.stdin.flush()
    await_sources("east")
    if not CONTROL:
        session, deadline = source("east")["session"], time.time() + 20
        old.send_signal(signal.SIGHUP)
        while source("east")["session"] == session:
            assert time.time() < deadline and old.poll() is None, "no successor took over"
            time.sleep(0.2)
        time.sleep(2)
    assert cli("seal", "east").returncode == 0
    time.sleep(8)
    print(log("ingest"))
    return source("east")["standing"] == "open" and "the sealed tap is open again"


main(body)
