#!/usr/bin/env python3
"""A quiet tap has a standby on another copy of its mirror. The writer is replaced as by a reload, and the new one is then paused for 4 s, in which a scan passes.
Both captures were idle and both have the scan, so it must be named. With `control` the pause comes 3 s later.
With `standby` there is no reload: the standby itself has just started, after the link's last frame."""

import sys
import time

from lib.base import CONTROL, main
from lib.record import ingest, procs, run, sh, sig, status, tap, until, up
from lib.small import compare, counts, scan, send, source

YOUNG_STANDBY = "standby" in sys.argv[1:]


def standby():
    run("standby", "ingest --dir c/access/ingress -i east=copy --ring 96MiB --spool-dir spool-other --standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")


def body():
    up(rules=None)
    tap("east")
    tap("copy", witness=False)
    sh("tc qdisc add dev easto clsact")
    sh("tc filter add dev easto egress u32 match u32 0 0 action mirred egress mirror dev copyo")
    ingest(writer := "old", "east")
    until(lambda: source("east"), 20, "the source")
    YOUNG_STANDBY or standby()
    time.sleep(1)
    send("east", scan("10.1.0.1"))
    if YOUNG_STANDBY:
        standby()
    else:
        time.sleep(6)
        ingest(writer := "new", "east")
        assert procs["old"].wait(20) == 0
    time.sleep(3 * CONTROL)
    sig("STOP", writer)
    time.sleep(0.2)
    send("east", scan("10.1.0.2"))
    time.sleep(4)
    sig("CONT", writer)
    time.sleep(2)
    send("east", scan("10.1.0.3"))
    end = time.time() + 2
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, "the cluster to catch up")
    missing, _ = compare()
    return missing and f"{missing} not named; {counts('east')} {source('east')['blind_spans']}"


main(body)
