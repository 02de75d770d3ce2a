#!/usr/bin/env python3
"""A tap's standby, which has a spool folder of its own, is cut off for 9 s. Meanwhile the writer's machine reboots in 3 s, and with it the keeper that leads
control. The standby has every frame, and a restart waits 11 s for it, so no scanner may go unnamed. With `control` that keeper stays up."""

import threading
import time

from lib.base import CONTROL, main
from lib.record import cut, ingest, leader, links, run, sig, start, status, tap, until, up
from lib.small import compare, counts, scanners, source


def body():
    up(rules=None)
    tap("east")
    ingest("writer", "east")
    until(lambda: source("east"), 20, "the source")
    run("standby", "ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool-other --standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")
    stop = threading.Event()
    scanners("east", 1, every=0.25, stop=stop)
    time.sleep(5)
    machine = ["writer"] + [leader("control")] * (not CONTROL)
    cure = cut(links("standby"))
    time.sleep(1)
    sig("KILL", *machine)
    time.sleep(3)
    start(*machine)
    time.sleep(5)
    cure()
    time.sleep(5)
    stop.set()
    end = time.time() + 2
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, "the cluster to catch up")
    missing, _ = compare()
    return missing and f"{len(missing)} scans are not named; {counts('east')}"


main(body)
