#!/usr/bin/env python3
"""The cluster moves from k1 to k3 onto k4 to k6, and k3 dies after k4 has joined. All three founders are removed. Then the site loses power. All machines come back, k4 with an
empty disk, and the repaired k3 with its intact one. k4 takes the stale map of k3, and never believes its own cluster, which waits for it.
"A keeper with an empty or old disk needs no command." With `control` k3 stays off. Without `reboot` only the processes end, and their memos stay."""

import glob
import json
import os
import shutil
import sys

from lib.base import CONTROL, D, T, must, say
from lib.operator import ADDRESS, alerts, cli, end, init, keeper, main, ready, scans_file, status, until, worker

LATER = ["k4", "k5", "k6"]


def body():
    init(3, "--journals", 1, "--partitions", 1)
    [must(cli("grant", "keeper", k, "--out", f"{D}/access/{k}")) for k in LATER]
    [keeper(k) for k in ("k1", "k2", "k3")]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "a=" + scans_file("a", 1, 20, 1.7e9), "--wait"))
    keeper("k4")
    assert until(lambda: any(it["name"] == "k4" and it["replicas"] for it in status().get("keepers", [])))
    must(cli("keepers", "wait"))
    end("k3")
    [keeper(k) for k in LATER[1:]]
    assert until(lambda: len(status().get("keepers", [])) == 6)
    [must(cli("keepers", "remove", k)) for k in ("k3", "k1", "k2")]
    for folder in (D, *[f"{D}/access/{k}" for k in LATER]):
        config = json.load(open(folder + "/cluster.json"))
        config["seeds"] += [ADDRESS[k] for k in LATER]
        json.dump(config, open(folder + "/cluster.json", "w"))
    end("k1", "k2")
    must(cli("keepers", "wait"))
    before = alerts()
    end(*LATER)
    for memos in glob.glob("/dev/shm/seine-memos-*/*") * ("reboot" in sys.argv):
        if os.path.realpath(memos + "/data").startswith(T + "/"):
            shutil.rmtree(memos)
    shutil.rmtree(T + "/data/k4")
    [keeper(k) for k in LATER + ["k3"] * (not CONTROL)]
    r = cli("keepers", "wait", t=25)
    say(cli("status").stdout[-900:] if r.returncode else "it has resumed")
    return r.returncode and not status().get("groups") and "the cluster does not resume" or alerts() != before


main(body)
