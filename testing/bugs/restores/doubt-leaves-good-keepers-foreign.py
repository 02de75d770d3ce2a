#!/usr/bin/env python3
"""k3 is down while k4 replaces k1. Then k2 goes down, and k3 returns with its intact disk 13 s before k2 does. No restore, and no second founding. Once every replica has
caught up, the status must not advise giving up a keeper's data. With `control` k2 returns with k3."""

import json
import time

from lib.base import CONTROL, D, must, say
from lib.operator import ADDRESS, cli, end, init, keeper, main, ready, scans_file, status, until, verdict, worker


def body():
    init(3, "--journals", 1, "--partitions", 1)
    must(cli("grant", "keeper", "k4", "--out", f"{D}/access/k4"))
    [keeper(k) for k in ("k1", "k2", "k3")]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "a=" + scans_file("a", 1, 20, 1.7e9), "--wait"))
    end("k3")
    # While k3 passes for up, balancing may give k4 its place in a group, which then has nobody to replace k1.
    assert until(lambda: any(k["name"] == "k3" and not k["up"] for k in status().get("keepers", [])))
    keeper("k4")
    assert until(lambda: len(status().get("keepers", [])) == 4)
    must(cli("keepers", "remove", "k1"))
    for folder in (D, D + "/access/k3"):
        config = json.load(open(folder + "/cluster.json"))
        config["seeds"].append(ADDRESS["k4"])
        json.dump(config, open(folder + "/cluster.json", "w"))
    end("k1", "k2")
    keeper("k3")
    CONTROL or time.sleep(13)
    keeper("k2")
    must(cli("keepers", "wait"))
    said, began = verdict(), time.time()
    say(said)
    until(lambda: "keeper_foreign" not in verdict(), 40)
    say(f"that lasted {time.time() - began:.0f} s")
    return "keeper_foreign" in said and "keepers that have caught up are called foreign"


main(body)
