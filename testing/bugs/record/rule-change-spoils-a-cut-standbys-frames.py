#!/usr/bin/env python3
"""A tap's standby is cut off for 10 s. Meanwhile a rule with a pattern is applied, and the writer crashes. The standby returns with all the frames,
but they are refused as `late`, so even the rules that have not changed miss their attacks. With `control` the rule is applied before the cut."""

import threading
import time

from lib.base import CONTROL, LIB, main
from lib.record import cut, ingest, links, must, run, sig, status, tap, until, up
from lib.small import compare, counts, scanners, source


def body():
    up(rules=None, workers=1, flags="--shards 16")
    tap("east")
    ingest("writer", "east")
    until(lambda: source("east"), 20, "the source")
    run("standby", "ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool-other --standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")
    scanners("east", 1, every=0.1, stop=(stop := threading.Event()))
    CONTROL and must("rules", "apply", "--rules", LIB)
    time.sleep(2)
    cure = cut(links("standby"))
    time.sleep(1)
    must("rules", "apply", "--rules", LIB)
    time.sleep(2)
    sig("KILL", "writer")
    time.sleep(6)
    cure()
    time.sleep(4)
    stop.set()
    end = time.time() + 2
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, "the cluster to catch up")
    missing = [key for key in compare()[0] if key[0] == "address_scan"]
    return missing and f"{len(missing)} scans are not named; {counts('east')}"


main(body)
