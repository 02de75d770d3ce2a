#!/usr/bin/env python3
"""Six keepers, default shape, a live tap. The keeper that leads the central partition is cut from the three keepers of the alert log (`control-cut`: a journal's leader
from control's keepers) for 30 s. It still reaches its own followers, and they reach everything. Alerts must come within 15 s.
With `control` that keeper is cut from all others, which is the worse fault."""

import os
import sys
import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, cut, follow, ingest, keepers, links, status, tap, until, up
from lib.small import scanners, source


def body():
    up(6, workers=1, rules=None)
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    scanners("east", 1, 0.1)
    until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 60, "balance")
    time.sleep(6)
    groups = {g["name"]: g for g in status()["groups"]}
    say({n: (g["leader"], g["members"]) for n, g in groups.items()})
    parts = [n for n in groups if n.startswith("partition")]
    pairs = (
        [("journal-0", "control")]
        if "control-cut" in sys.argv
        else [("central", "alert-log")] + [(p, "central") for p in parts] + [("journal-0", "control")]
    )
    a, b = next(
        (a, b)
        for a, b in pairs
        if groups[a]["leader"] not in groups[b]["members"]
        and len(set(groups[a]["members"]) & set(groups[b]["members"])) < 2
    )
    k = groups[a]["leader"]
    away = keepers if CONTROL else groups[b]["members"]
    say(f"{k}, which leads {a}, is cut from {away}, which hold {b}")
    cure = cut(links(k, away))
    for _ in range(int(os.environ.get("TENS", 3))):
        time.sleep(10)
        s = status()
        say(len(R["seen"]), "alerts;", s["problems"])
    cure()
    time.sleep(5)
    delay = max(at - when(a) for at, a in R["seen"])
    say(f"the latest alert took {delay:.1f} s")
    return delay > 15 and f"an alert came {delay:.1f} s after its timestamp"


main(body)
