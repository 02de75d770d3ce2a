#!/usr/bin/env python3
"""Six keepers. For 40 s, two of four worker nodes cannot reach the three keepers of one store partition. All groups have their quorum, and the two other
nodes reach everything. The two must lose their shards, and alerts must come within 15 s. With `control` only one node is cut."""

import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, cut, follow, ingest, status, tap, until, up
from lib.small import scanners, source


def body():
    up(6, workers=4, rules=None)
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    scanners("east", 1, 0.1)
    until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 60, "balance")
    time.sleep(8)
    groups = {g["name"]: set(g["members"]) for g in status()["groups"]}
    away = next(
        m for n, m in groups.items() if n.startswith("partition") and m not in (groups["control"], groups["journal-0"])
    )
    cure = cut([(w, k) for k in away for w in (["w1"] if CONTROL else ["w1", "w2"])])
    for _ in range(4):
        time.sleep(10)
        s = status()
        say(len(R["seen"]), "alerts;", s["problems"], {w["name"]: len(w["shards"]) for w in s["worker_nodes"]})
    cure()
    time.sleep(6)
    delay = max(at - when(a) for at, a in R["seen"])
    say(f"the latest alert took {delay:.1f} s")
    return delay > 15 and f"an alert came {delay:.1f} s after its timestamp"


main(body)
