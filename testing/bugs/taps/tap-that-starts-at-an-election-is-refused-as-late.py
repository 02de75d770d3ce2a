#!/usr/bin/env python3
"""East runs. West's ingress starts just as control's leader crashes. No frame that it captures may be refused.
With `cut` no keeper crashes, but west cannot reach that one. With `control` there is no fault. It is a race, so there are three rounds."""

import sys
import time

from lib.base import CONTROL, main
from lib.record import cut, ingest, leader, must, procs, sig, start, tap, until, up
from lib.small import scanners, source


def body():
    up(rules=None)
    tap("east", "west", witness=False)
    ingest("e", "east")
    ingest("w", "west")
    until(lambda: source("east") and source("west"), 20, "the sources")
    scanners("east", 1)
    scanners("west", 2, every=0.05)
    for _ in range(3):
        time.sleep(1)
        sig("TERM", "w")
        procs["w"].wait()
        first, cure = leader("control"), None
        if not CONTROL:
            cure = cut([("w", first)]) if "cut" in sys.argv else sig("KILL", first) or (lambda k=first: start(k))
        start("w")
        time.sleep(4)
        if refused := source("west")["refused"]:
            return f"{refused} captured frames, of {refused // 26} scans, were refused as late"
        cure and cure()
        must("keepers", "wait")


main(body)
