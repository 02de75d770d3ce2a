#!/usr/bin/env python3
"""A tap's writer is down, and its standby writes. A rule with a pattern is applied. The first ingress then starts again, and its path to the keepers comes up
2 s later. The standby is healthy throughout and has every frame whole, so none may be refused. With `control` the path is up from the start.
With `outage`, the rule is in force from the start, and a second ingress with a new spool folder is started 2 s into an outage of 14 s, beside the running writer."""

import sys
import threading
import time

from lib.base import CONTROL, LIB, main
from lib.record import cut, ingest, keepers, links, must, run, sig, start, status, tap, until, up
from lib.small import compare, counts, scanners, source

OUTAGE = "outage" in sys.argv[1:]
OTHER = "ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool-other"


def body():
    up(rules=None)
    tap("east")
    OUTAGE and must("rules", "apply", "--rules", LIB)
    ingest("writer", "east")
    until(lambda: source("east"), 20, "the source")
    stop = threading.Event()
    scanners("east", 1, every=0.05, stop=stop)
    if OUTAGE:
        time.sleep(2)
        sig("KILL", *keepers)
        time.sleep(2)
        CONTROL or run("other", OTHER)
        time.sleep(12)
        start(*keepers)
    else:
        run("standby", OTHER + " --standby")
        until(lambda: source("east").get("standbys"), 20, "the standby")
        time.sleep(2)
        sig("KILL", "writer")
        time.sleep(4)
        must("rules", "apply", "--rules", LIB)
        cure = cut([] if CONTROL else links("writer"))
        start("writer")
        time.sleep(2)
        cure()
    time.sleep(4)
    stop.set()
    end = time.time() + 2
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, "the cluster to catch up")
    missing, _ = compare("--rules", LIB)
    missing = [key for key in missing if key[0] == "address_scan"]
    return (missing or source("east")["refused"]) and f"{len(missing)} scans are not named; {counts('east')}"


main(body)
