#!/usr/bin/env python3
"""Six keepers and three worker nodes, scaled to 2 workers, so one node has all shards and two are idle. The working node crashes, and the one that takes over is
cut from the journal's keepers, which also hold checkpoints. The third reaches everything. It must get the shards, and alerts must come again within 30 s.
With `control` that node is cut only once it has loaded the shards."""

import time

from lib.base import CONTROL, main, say
from lib.record import R, cut, follow, ingest, must, sig, status, tap, until, up
from lib.small import scanners, source


def owner():
    return next((w["name"] for w in status()["worker_nodes"] if w["shards"]), None)


def body():
    up(6, workers=3, rules=None)
    must("scale", 2)
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    scanners("east", 1, 0.3)
    until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 60, "balance")
    time.sleep(6)
    away = next(g["members"] for g in status()["groups"] if g["name"] == "journal-0")
    first = owner()
    cures = {} if CONTROL else {w: cut([(w, k) for k in away]) for w in {"w1", "w2", "w3"} - {first}}
    sig("KILL", first)
    second = until(lambda: (w := owner()) != first and w, 20, "a new owner")
    [cure() for w, cure in cures.items() if w != second]
    if CONTROL:
        time.sleep(4)
        cut([(second, k) for k in away])
    say(f"{first} has crashed, and {second} is cut from {away}")
    time.sleep(2)
    before = len(R["seen"])
    resumed = until(lambda: len(R["seen"]) > before, 30)
    s = status()
    say(s["problems"], {w["name"]: len(w["shards"]) for w in s["worker_nodes"]})
    return not resumed and "no alert for 30 s, beside an idle node that reaches everything"


main(body)
