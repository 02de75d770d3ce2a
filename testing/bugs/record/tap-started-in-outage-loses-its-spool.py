#!/usr/bin/env python3
"""East runs. The ingress machine is cut off from the keepers for 9 s, and west's ingress starts meanwhile. It captures and spools, and its spool is far
from full, so the outage must cost no frame. West's link returns half a second after east's; with `together` both return at once,
and then chance decides. With `control`, west's ingress starts before the cut. With `again`, west is a known tap that was stopped before."""

import random
import sys
import threading
import time

from lib.base import CONTROL, main
from lib.record import commands, cut, ingest, keepers, procs, sig, tap, until, up
from lib.small import compare, counts, scanners, source


def body():
    up(rules=None)
    tap("east", "west")
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    commands["west"] = []
    if CONTROL or "again" in sys.argv:
        ingest("west", "west")
        until(lambda: source("west"), 20, "west")
        time.sleep(1)
    if "again" in sys.argv:
        sig("TERM", "west")
        procs["west"].wait()
    stop = threading.Event()
    scanners("east", 1, stop=stop)
    time.sleep(3)
    cures = [cut([(n, k) for k in keepers]) for n in ("east", "west")]
    time.sleep(0.5 + random.random())
    CONTROL or ingest("west", "west")
    time.sleep(1.5)
    scanners("west", 2, stop=stop)
    time.sleep(6 + random.random())
    cures[0]()
    time.sleep(0 if "together" in sys.argv else 0.5)
    cures[1]()
    time.sleep(6)
    stop.set()
    time.sleep(3)
    missing, _ = compare()
    return missing and f"{len(missing)} scans are not named; west: {counts('west')}"


main(body)
