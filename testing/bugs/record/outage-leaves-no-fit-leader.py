#!/usr/bin/env python3
"""Six keepers. For 14 s the keepers of one group are cut from those of a group that it calls. 15 s after that, only its leader is cut from them, for 30 s,
while its followers reach everything. It must give way, and alerts must come within 15 s. With `control` there is no outage before the cut."""

import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, cut, follow, ingest, leader, links, status, tap, until, up
from lib.small import scanners, source


def body():
    up(6, workers=1, rules=None)
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    scanners("east", 1, 0.2)
    until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 60, "balance")
    time.sleep(4)
    groups = {g["name"]: set(g["members"]) for g in status()["groups"]}
    say(groups)
    pairs = [
        ("central", "alert-log"),
        *((n, "central") for n in groups if n.startswith("partition")),
        ("journal-0", "control"),
    ]
    a, b = next((a, b) for a, b in pairs if not groups[a] & groups[b])
    if not CONTROL:
        say(f"the keepers of {a} are cut from those of {b}")
        cure = cut([pair for k in groups[a] for pair in links(k, groups[b])])
        time.sleep(14)
        cure()
        time.sleep(15)
    until(lambda: not status()["problems"], 20, "health")
    k, began = leader(a), time.time()
    say(f"{k}, which leads {a}, is cut from the keepers of {b}")
    cure = cut(links(k, groups[b]))
    for _ in range(3):
        time.sleep(9)
        say(len(R["seen"]), "alerts;", leader(a), status()["problems"])
    before = len(R["seen"])
    cure()
    until(lambda: len(R["seen"]) > before, 20, "alerts")
    delay = max(at - when(x) for at, x in R["seen"] if when(x) > began - 1)
    say(f"the latest alert took {delay:.1f} s")
    return delay > 15 and f"an alert came {delay:.1f} s after its timestamp"


main(body)
