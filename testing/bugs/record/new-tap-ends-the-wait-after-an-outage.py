#!/usr/bin/env python3
"""A site is shut down in good order, its tap first. West's ingress starts again 8 s before the keepers, and a new tap, east, just as they are back.
West reaches them half a second later, well within the 2 s for which time stands after an outage, so its spool must be taken.
With `control` east starts along with west."""

import threading
import time

from lib.base import CONTROL, main
from lib.record import cut, ingest, keepers, links, procs, sig, start, status, tap, until, up
from lib.small import compare, scanners, source


def body():
    up(rules=None)
    tap("east", witness=False)
    tap("west")
    ingest("w", "west")
    until(lambda: source("west"), 20, "the sources")
    time.sleep(1)
    sig("TERM", "w")
    assert procs["w"].wait() == 0
    sig("KILL", *keepers)
    cure = cut(links("w"), "reject with tcp reset")
    start("w")
    CONTROL and ingest("e", "east")
    time.sleep(2)
    stop = threading.Event()
    scanners("west", 2, every=0.2, stop=stop)
    time.sleep(6)
    start(*keepers)
    until(lambda: source("west"), 20, "the keepers")
    CONTROL or ingest("e", "east")
    until(lambda: source("east"), 20, "east")
    time.sleep(0.3)
    cure()
    time.sleep(2)
    stop.set()
    end = time.time() + 2
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, "the cluster to catch up")
    missing, _ = compare()
    return missing and f"{len(missing)} scans are not named, and {source('west')['refused']} frames were refused"


main(body)
