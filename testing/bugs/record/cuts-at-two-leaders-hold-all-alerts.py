#!/usr/bin/env python3
"""Six keepers with three replicas, a live tap. One group calls another that has no member in common with it. For 30 s each of the two leaders is cut from the other
group's keepers. All four followers reach each other, and every other link is whole. Alerts must come within 15 s. With `control` only the caller's leader is cut."""

import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, cut, follow, ingest, links, status, tap, until, up
from lib.small import scanners, source


def body():
    up(6, workers=1, rules=None, flags="--replicas 3")
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    scanners("east", 1, 0.2)
    until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 60, "balance")
    time.sleep(6)
    groups = {g["name"]: g for g in status()["groups"]}
    pairs = [("central", "alert-log"), *((n, "central") for n in groups if n.startswith("partition"))]
    a, b = next((groups[a], groups[b]) for a, b in pairs if not set(groups[a]["members"]) & set(groups[b]["members"]))
    say([(g["name"], g["leader"], g["members"]) for g in (a, b)])
    cure = cut(links(a["leader"], b["members"]) + ([] if CONTROL else links(b["leader"], a["members"])))
    for _ in range(3):
        time.sleep(10)
        say(len(R["seen"]), "alerts;", status()["problems"])
    before = len(R["seen"])
    cure()
    until(lambda: len(R["seen"]) > before, 20, "alerts")
    delay = max(at - when(x) for at, x in R["seen"])
    say(f"the latest alert took {delay:.1f} s")
    return delay > 15 and f"an alert came {delay:.1f} s after its timestamp"


main(body)
