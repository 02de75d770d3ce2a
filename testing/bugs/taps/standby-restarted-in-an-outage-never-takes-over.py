#!/usr/bin/env python3
"""A standby takes over when the writer crashes, unless it lacks frames that the writer's spool may hold.
While two keepers are paused, the standby crashes and is started again with its spool. Then the writer crashes for good, and the keepers wake.
Both taps' alerts must go on, if only provisionally. With `control` the standby does not crash, and they must be saved."""

import time

from lib.base import CONTROL, main, say
from lib.record import ingest, run, sig, start, status, tap, until, up
from lib.small import scanners, source, verdict


def reached():
    now = status()
    return max(now.get("saved_ns", 0), not CONTROL and (now.get("waiting") or {}).get("provisional_ns") or 0)


def body():
    up(rules=None, workers=1, flags="--shards 16")
    tap("east", "west", witness=False)
    ingest("writer", "east")
    ingest("west", "west")
    until(lambda: source("east") and source("west"), 20, "the sources")
    run("standby", "ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool-standby --standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")
    scanners("east", 1)
    scanners("west", 2)
    time.sleep(1)
    sig("STOP", "k1", "k2")
    time.sleep(3)
    if not CONTROL:
        sig("KILL", "standby")
        time.sleep(0.5)
        start("standby")
    time.sleep(3)
    sig("KILL", "writer")
    time.sleep(1)
    sig("CONT", "k1", "k2")
    back_at = time.time()
    goes_on = until(lambda: reached() > back_at * 1e9, 30)
    say(f"{time.time() - back_at:.1f} s", verdict(), status()["problems"])
    return not goes_on and "30 s after the outage, both taps' alerts still wait"


main(body)
