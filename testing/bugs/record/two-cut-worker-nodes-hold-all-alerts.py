#!/usr/bin/env python3
"""Six keepers and four worker nodes. For 45 s, two nodes (one rack) cannot reach the three keepers of the journal, but still reach control. The two others
reach everything. Both must lose their shards, and alerts must come within 15 s. With `control` the two are cut from all six keepers."""

import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, cut, follow, ingest, keepers, status, tap, until, up
from lib.small import scanners, source


def body():
    up(6, workers=4, rules=None)
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    scanners("east", 1, 0.2)
    until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 60, "balance")
    time.sleep(6)
    groups = {g["name"]: set(g["members"]) for g in status()["groups"]}
    assert groups["journal-0"] != groups["control"]
    away = keepers if CONTROL else groups["journal-0"]
    say("w1 and w2 are cut from", sorted(away))
    cure = cut([(w, k) for k in away for w in ("w1", "w2")])
    for _ in range(5):
        time.sleep(9)
        s = status()
        say(len(R["seen"]), "alerts;", s["problems"], {w["name"]: len(w["shards"]) for w in s["worker_nodes"]})
    before = len(R["seen"])
    cure()
    until(lambda: len(R["seen"]) > before, 20, "alerts")
    delay = max(at - when(a) for at, a in R["seen"])
    say(f"the latest alert took {delay:.1f} s")
    return delay > 15 and f"an alert came {delay:.1f} s after its timestamp"


main(body)
