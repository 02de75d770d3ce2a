#!/usr/bin/env python3
"""An XDP program drops 60 frames while the tap's ingress is dead, or with `pause` while it is paused. They must be counted, in a gap that
covers their time. With `control` the ingress runs."""

import signal
import sys
import time

from lib.base import CONTROL, main, until
from lib.hiding import HIDDEN_LENGTH, hide_frames
from lib.live import await_sources, gaps, ingest, scan, send, source, up
from lib.taps import tap

PAUSE = "pause" in sys.argv


def body():
    up("--keepers", 1)
    tap("east", witness=False)
    hide_frames("east")
    ingress = ingest("first", "east")
    await_sources("east")
    send("east", scan("10.1.0.1"))
    time.sleep(1)
    CONTROL or ingress.send_signal(signal.SIGSTOP if PAUSE else signal.SIGKILL)
    time.sleep(1)
    send("east", [it.ljust(HIDDEN_LENGTH, b"\0") for it in 2 * scan("10.1.0.2")])
    hidden_at = time.time() * 1e9
    time.sleep(2)
    CONTROL or (ingress.send_signal(signal.SIGCONT) if PAUSE else ingest("second", "east"))
    until(lambda: source("east")["blind_spans"], 15, 0.2)
    east = source("east")
    is_dated = any(it["from_ns"] - 1e9 <= hidden_at <= it["until_ns"] for it in east["blind_spans"])
    return not (is_dated and east["kernel_drops"] + east["missed"] == 60) and f"the gaps are {gaps(east)}"


main(body)
