#!/usr/bin/env python3
"""docs/live-taps.md: "After an outage, time stands for 2 s more, so that taps which started in it can join."

Both taps have ended on SIGTERM, and start again while they are cut off from the keepers. East's link returns for a moment, in which it opens its session,
and fails again. It then returns for good, and west's a second later, so west's spool must be taken.
A race decides, so it shows in about half of the runs. With `control` the cut is unbroken."""

import threading
import time

from lib.base import CONTROL, main
from lib.record import cut, ingest, links, procs, sig, start, status, tap, until, up
from lib.small import compare, scan, scanners, send, source

TAPS = ["east", "west"]


def body():
    up(rules=None)
    tap(*TAPS)
    for name in TAPS:
        ingest(name, name)
    until(lambda: all(map(source, TAPS)), 20, "the sources")
    time.sleep(1)
    for name in TAPS:
        send(name, scan("10.9.0.1", 3))
    sig("TERM", *TAPS)
    assert not any(procs[name].wait() for name in TAPS)
    time.sleep(2)
    east, west = (cut(links(name), "reject with tcp reset") for name in TAPS)
    start(*TAPS)
    time.sleep(4)
    stop = threading.Event()
    for net, name in enumerate(TAPS):
        scanners(name, net + 1, every=0.2, stop=stop)
    time.sleep(2)
    if not CONTROL:
        east()
        time.sleep(1.2)
        east = cut(links("east"), "reject with tcp reset")
    time.sleep(4)
    east()
    time.sleep(1)
    west()
    time.sleep(2)
    stop.set()
    end = time.time() + 2
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, "the cluster to catch up")
    missing, _ = compare()
    return missing and f"{len(missing)} scans are not named, and {source('west')['refused']} frames were refused"


main(body)
