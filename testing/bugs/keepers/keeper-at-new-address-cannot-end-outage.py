#!/usr/bin/env python3
"""A keeper that comes back at a new address cannot end an outage: all keepers are up, and the cluster never resumes.

All three keepers lose power. Two return as they were, and the third, with its data, at a new --address, which is then put in every seed list.
docs/operations.md allows both ("To move a keeper...", "Start the missing keeper if you can"). The cluster must resume by itself.
With `two` it is a plain move, with no fault, in a cluster of two keepers. With `control` the keeper keeps its address."""

import glob
import json
import sys

from lib.base import CONTROL, D, must, say
from lib.operator import ADDRESS, cli, end, init, keeper, main, ready, scans_file, show, verdict, worker

K = ["k1", "k2"] if "two" in sys.argv else ["k1", "k2", "k3"]


def body():
    init(len(K))
    [keeper(k) for k in K]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "tap=" + scans_file("a", 1, 10, 1.7e9), "--wait"))
    away = K[-1:] if "two" in sys.argv else K
    end(*away)
    if not CONTROL:
        ADDRESS[K[-1]] = "127.0.0.9:7400"
    for path in [D + "/cluster.json", *glob.glob(D + "/access/*/cluster.json")]:
        seeds = {**json.load(open(path)), "seeds": [ADDRESS[k] for k in K]}
        json.dump(seeds, open(path, "w"))
    [keeper(k) for k in away]
    if cli("keepers", "wait", t=45).returncode:
        say(verdict())
        show(cli("keepers", "presume-lost", K[-1], t=10))
        return "every keeper has been up for 45 s with its data, and there is no quorum"


main(body)
