#!/usr/bin/env python3
"""The machine with a keeper, a worker node and the ingress of the tap west goes down. Its keeper and worker node are back after 9 s, but the tap is not.
With `leave_source_after_ms` set to 13 s, the alerts of the tap east must go on after that, and within 15 s. With `rolling`, only the ingress dies, during a rolling restart
of the keepers as in docs/operations.md. With `control`, only the ingress dies."""

import sys
import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, follow, ingest, keepers, leader, must, procs, sig, start, tap, until, up
from lib.small import scanners, source, verdict


def body():
    up(workers=3, flags="--tune leave_source_after_ms=13000", rules=None)
    tap("east", "west", witness=False)
    ingest("east", "east")
    ingest("west", "west")
    until(lambda: source("east") and source("west"), 20, "sources")
    follow()
    scanners("east", 1, 0.1)
    scanners("west", 2)
    time.sleep(6)
    nodes = [] if CONTROL or "rolling" in sys.argv else [leader("control"), "w1"]
    healthy = max(at - when(a) for at, a in R["seen"])
    sig("KILL", "west", *nodes)
    lost = time.time()
    if nodes:
        time.sleep(9)
        start(*nodes)
    for k in keepers[::-1] * ("rolling" in sys.argv):
        time.sleep(3)
        must("keepers", "wait")
        sig("TERM", k)
        procs[k].wait()
        start(k)
    until(lambda: when(R["seen"][-1][1]) > lost + 5, 60)
    time.sleep(2)
    delay = max(at - when(a) for at, a in R["seen"] if a["src_ip"].startswith("10.1."))
    say(f"east's alerts took at most {healthy:.1f} s before, and {delay:.1f} s after;", verdict())
    assert healthy < 1, "the machine is too slow"
    return delay > 15 and f"an alert of east came {delay:.1f} s after its timestamp"


main(body)
