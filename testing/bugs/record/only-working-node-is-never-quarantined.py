#!/usr/bin/env python3
"""Six keepers and three worker nodes, scaled to 2 workers (as a ranged pool is at night), so one node has all shards and two are idle. That node is cut from the journal's keepers for 30 s,
and still reaches control. It must lose its shards after 4 s, and alerts must come within 15 s. With `control` the pool has 4 workers, so a second node has shards."""

import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, cut, follow, ingest, must, status, tap, until, up
from lib.small import scanners, source


def body():
    up(6, workers=3, rules=None)
    must("scale", 4 if CONTROL else 2)
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    scanners("east", 1, 0.1)
    until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 60, "balance")
    time.sleep(6)
    s = status()
    groups = {g["name"]: set(g["members"]) for g in s["groups"]}
    assert groups["journal-0"] != groups["control"]
    w = max(s["worker_nodes"], key=lambda w: len(w["shards"]))["name"]
    cure = cut([(w, k) for k in groups["journal-0"]])
    for _ in range(3):
        time.sleep(10)
        s = status()
        say(len(R["seen"]), "alerts;", s["problems"], {w["name"]: len(w["shards"]) for w in s["worker_nodes"]})
    cure()
    time.sleep(5)
    delay = max(at - when(a) for at, a in R["seen"])
    say(f"the latest alert took {delay:.1f} s")
    return delay > 15 and f"an alert came {delay:.1f} s after its timestamp"


main(body)
