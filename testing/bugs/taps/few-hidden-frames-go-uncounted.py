#!/usr/bin/env python3
"""An XDP program on a busy tap drops the 30 frames of a scan before any capture sees them. They are fewer than 20 ms of the
traffic, so they are in no count, and the status is green. With `control`, the tap is otherwise quiet."""

import time

from lib.base import CONTROL, main
from lib.hiding import HIDDEN_LENGTH, hide_frames
from lib.live import await_sources, flood, ingest, problems, scan, send, source, up
from lib.local import cli, status
from lib.taps import tap


def body():
    up()
    tap("east", witness=False)
    hide_frames("east")
    ingest("east", "east")
    await_sources("east")
    flooded = flood("east", 20_000, 0 if CONTROL else 7)
    time.sleep(1)
    send("east", [f.ljust(HIDDEN_LENGTH, b"\0") for f in scan("10.1.0.1")])
    time.sleep(5)
    st = status()
    flooded()
    assert not cli("alerts", "--subject", "10.1.0.1").stdout, "the scan was not hidden"
    return not source("east", st)["kernel_drops"] and f"no drop is counted after 5 s; problems: {problems(st)}"


main(body)
