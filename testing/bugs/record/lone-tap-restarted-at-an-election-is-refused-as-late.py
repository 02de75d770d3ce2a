#!/usr/bin/env python3
"""docs/live-taps.md: "Ingress captures from its start", and time stands after an election so that taps can join.
The cluster's only tap is restarted in good order, and control's leader crashes between its stop and its start. No frame that the new ingress
captures may be refused. With `control` no keeper crashes. With `two` a second tap runs. It is a race, so there are three rounds."""

import sys
import time

from lib.base import CONTROL, main
from lib.record import ingest, leader, must, procs, sig, start, tap, until, up
from lib.small import scanners, source


def body():
    up(rules=None, workers=1, flags="--shards 16")
    tap("east", "west", witness=False)
    "two" in sys.argv and ingest("e", "east")
    ingest("w", "west")
    until(lambda: source("west"), 20, "the source")
    scanners("west", 2, every=0.05)
    for nth in range(3):
        time.sleep(1)
        first = leader("control")
        sig("TERM", "w")
        procs["w"].wait()
        CONTROL or sig("KILL", first)
        start("w")
        time.sleep(4)
        if refused := source("west")["refused"]:
            return f"in round {nth}, {refused} captured frames, of {refused // 26} scans, were refused as late"
        CONTROL or start(first)
        must("keepers", "wait")


main(body)
