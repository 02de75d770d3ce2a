#!/usr/bin/env python3
"""A tap has a frame every 12 s, which control has learned. A new leader has forgotten it, and says `tap_silent`.
With `control`, a follower is killed."""

import time

from lib.base import CONTROL, main
from lib.frames import udp
from lib.live import await_sources, ingest, keepers, problems, send, up
from lib.local import sig, status
from lib.taps import tap


def body():
    up()
    tap("east", witness=False)
    ingest("east", "east")
    await_sources("east")
    send("east", [udp("10.99.0.1", "10.9.0.1", 40000, 7)])
    time.sleep(12)
    send("east", [udp("10.99.0.1", "10.9.0.1", 40000, 7)])
    time.sleep(1)
    lead = next(g["leader"] for g in status()["groups"] if g["name"] == "control")
    sig("KILL", next(k for k in keepers() if k != lead) if CONTROL else lead)
    time.sleep(10.7)
    return "tap_silent" in problems() and "the status says `tap_silent` in a usual pause"


main(body)
