#!/usr/bin/env python3
"""docs/commands.md: `seine seal` ends a source. docs/live-taps.md: only "any other ingress of the tap" opens it again.
A quiet tap's only ingress is restarted, and sealed as soon as it has its session. The seal reports success, but that ingress opens the source again.
With `control` the seal comes 3 s later. It is a race, so there are three rounds."""

import time

from lib.base import CONTROL, main
from lib.record import ingest, must, procs, sig, start, tap, until, up
from lib.small import source


def body():
    up(rules=None, workers=1, flags="--shards 16")
    tap("west", witness=False)
    ingest("w", "west")
    for nth in range(3):
        until(lambda: source("west").get("standing") == "open", 20, "the source")
        time.sleep(1.5)
        sig("TERM", "w")
        procs["w"].wait()
        start("w")
        while source("west")["standing"] != "open":
            time.sleep(0.01)
        time.sleep(3 * CONTROL)
        must("seal", "west")
        time.sleep(2)
        if source("west")["standing"] == "open":
            return f"in round {nth}, the sealed source is open again"
        procs["w"].wait(10)
        start("w")


main(body)
