#!/usr/bin/env python3
"""Six keepers, two worker nodes. w1 is cut from the journal's keepers for 6 s, and is well again. Then w2 crashes. w1 is healthy and idle,
so it must take the shards at once, and alerts must come within 15 s. With `control`, w1 is never cut."""

import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, cut, follow, ingest, sig, status, tap, until, up
from lib.small import scanners, source, verdict


def body():
    up(6, workers=2, rules=None)
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    scanners("east", 1, 0.1)
    until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 60, "balance")
    time.sleep(8)
    groups = {g["name"]: set(g["members"]) for g in status()["groups"]}
    if not CONTROL:
        cure = cut([("w1", k) for k in groups["journal-0"]])
        time.sleep(6)
        cure()
    time.sleep(3)
    say(verdict())
    sig("KILL", "w2")
    crashed = time.time()
    time.sleep(10)
    say(status()["problems"])
    until(lambda: when(R["seen"][-1][1]) > crashed + 5, 60)
    delay = max(at - when(a) for at, a in R["seen"])
    say(f"the latest alert took {delay:.1f} s")
    return delay > 15 and f"an alert came {delay:.1f} s after its timestamp"


main(body)
