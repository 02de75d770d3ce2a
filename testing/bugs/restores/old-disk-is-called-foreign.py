#!/usr/bin/env python3
"""k3 dies. The cluster moves from k1 to k3 onto k4 to k6. Then k3's machine is repaired, and it starts with its intact disk. There was no restore. It must join, or the
status must say that it is in doubt and whom it waits for. With `control` k3 was alive during the move. With `lost` the old peers are presumed lost, which must end it."""

import json
import sys
import time

from lib.base import CONTROL, D, must, say
from lib.operator import ADDRESS, cli, end, init, keeper, main, ready, scans_file, show, status, until, verdict, worker

LATER = ["k4", "k5", "k6"]


def body():
    init(3, "--journals", 1, "--partitions", 1)
    [must(cli("grant", "keeper", k, "--out", f"{D}/access/{k}")) for k in LATER]
    [keeper(k) for k in ("k1", "k2", "k3")]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "a=" + scans_file("a", 1, 20, 1.7e9), "--wait"))
    CONTROL or end("k3")
    [keeper(k) for k in LATER]
    assert until(lambda: len(status().get("keepers", [])) == 6)
    [must(cli("keepers", "remove", k)) for k in ("k3", "k1", "k2")]
    for folder in (D, D + "/access/k3"):
        config = json.load(open(folder + "/cluster.json"))
        config["seeds"] += [ADDRESS[k] for k in LATER]
        json.dump(config, open(folder + "/cluster.json", "w"))
    time.sleep(1)
    end("k1", "k2", *["k3"] * CONTROL)
    keeper("k3")
    must(cli("keepers", "restore", "k3"))
    time.sleep(14)
    if "lost" in sys.argv:
        show(cli("keepers", "presume-lost", "k1", "k2", "--disks-are-intact", t=20))
        time.sleep(12)
    said = cli("status").stdout
    say(verdict(), [(k["name"], k["replicas"]) for k in status()["keepers"]])
    return (
        "another founding" in said
        and "in doubt" not in said
        and "the status blames a founding or restore that never was, and names no wait"
    )


main(body)
