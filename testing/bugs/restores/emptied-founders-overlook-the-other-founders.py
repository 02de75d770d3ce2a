#!/usr/bin/env python3
"""Three first keepers with empty disks found a second cluster while the other first keepers, which have the data, are away.

A cluster has six first keepers and three replicas. The three that held control at the start are removed. In an outage of all, these
come back first, with empty data folders and their own access folders. They must wait for the others, as they do for later keepers.
An ingest that waits meanwhile must add its 10 alerts to the 10 saved ones. With `control` the keepers with the data start first."""

import shutil
import time

from lib.base import CONTROL, D, P, T, must, say, spawn
from lib.operator import S, cli, end, init, keeper, main, ready, scans_file, status, tail, until, verdict, worker


def body():
    init(6, "--journals", 1, "--partitions", 1)
    everyone = [f"k{i}" for i in range(1, 7)]
    [keeper(k) for k in everyone]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "tap=" + scans_file("f1", 1, 10, 1.7e9), "--wait"))
    control = next(group for group in status()["groups"] if group["name"] == "control")
    emptied = [k for k in everyone if f'"{k}"' in str(control["members"]).replace("'", '"')]
    for k in emptied:
        must(cli("keepers", "remove", k))
    end(*everyone)
    for k in emptied:
        shutil.rmtree(f"{T}/data/{k}")
    spawn("ingest", S, "ingest", "--dir", D, "-r", "tap=" + scans_file("f2", 2, 10, 1.7e9 + 100), "--wait")
    first = [k for k in everyone if (k in emptied) != CONTROL]
    [keeper(k) for k in first]
    time.sleep(4)
    [keeper(k) for k in everyone if k not in first]
    until(lambda: P["ingest"].poll() is not None, 20)
    say("emptied", emptied, "ingest", P["ingest"].poll(), tail("ingest"), verdict())
    counts = [len(cli("alerts", t=3).stdout.splitlines()) for _ in range(2)]
    return counts != [20, 20] and f"`seine alerts` gives {counts} alerts, not 20"


main(body)
