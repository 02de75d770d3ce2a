#!/usr/bin/env python3
"""Five keepers with three replicas, a live tap. A keeper leads one group, and holds a replica of another group that the first must call. For 30 s it is cut from that
group's two other keepers. Its own followers reach everything, and every group has its quorum. It must give way, and alerts must come within 15 s.
With `control` that keeper is cut from all others, which is the worse fault."""

import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, cut, follow, ingest, keepers, leader, links, status, tap, until, up
from lib.small import scanners, source


def body():
    up(5, workers=1, rules=None, flags="--replicas 3")
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    scanners("east", 1, 0.2)
    until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 60, "balance")
    time.sleep(6)
    groups = {g["name"]: g for g in status()["groups"]}
    say({n: (g["leader"], g["members"]) for n, g in groups.items() if not n.startswith("vault")})
    pairs = [
        ("central", "alert-log"),
        *((n, "central") for n in groups if n.startswith("partition")),
        ("journal-0", "control"),
    ]
    a, b = next(
        (a, b) for a, b in pairs if set(groups[a]["members"]) & set(groups[b]["members"]) == {groups[a]["leader"]}
    )
    k = groups[a]["leader"]
    away = [x for x in (keepers if CONTROL else groups[b]["members"]) if x != k]
    say(f"{k}, which leads {a} and holds {b}, is cut from {away}")
    cure = cut(links(k, away))
    for _ in range(3):
        time.sleep(9)
        say(len(R["seen"]), "alerts;", leader(a), "leads;", status()["problems"])
    before = len(R["seen"])
    cure()
    until(lambda: len(R["seen"]) > before, 20, "alerts")
    delay = max(at - when(x) for at, x in R["seen"])
    say(f"the latest alert took {delay:.1f} s")
    return delay > 15 and f"an alert came {delay:.1f} s after its timestamp"


main(body)
