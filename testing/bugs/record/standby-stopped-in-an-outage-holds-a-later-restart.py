#!/usr/bin/env python3
"""docs/live-taps.md: an ingress that stops leaves the roster at once, and a new ingress with the same spool folder ends the wait for a crashed one.

East's standby is stopped while the keepers restart. They return, and the writer goes on past all that the standby saw. Then the writer crashes and
is started again, and all alerts wait for the standby until `seine seal`. With `control` the standby is stopped once the keepers are back."""

import time

from lib.base import CONTROL, main, say
from lib.record import ingest, keepers, procs, run, sig, start, status, tap, until, up
from lib.small import scanners, source, verdict


def body():
    up(rules=None, workers=1)
    tap("east", "west", witness=False)
    ingest("writer", "east")
    ingest("west", "west")
    until(lambda: source("east") and source("west"), 20, "the sources")
    run("standby", "ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool-standby --standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")
    scanners("east", 1)
    scanners("west", 2)
    time.sleep(1)
    sig("KILL", *keepers)
    if CONTROL:
        start(*keepers)
        until(lambda: source("east").get("standbys"), 20, "the standby")
    sig("TERM", "standby")
    say("the standby exits with", procs["standby"].wait(15))
    gone_at = time.time()
    CONTROL or start(*keepers)
    until(lambda: status().get("saved_ns", 0) > (gone_at + 3) * 1e9, 30, "alerts to go on")
    sig("KILL", "writer")
    time.sleep(1)
    start("writer")
    back_at = time.time()
    goes_on = until(lambda: status()["saved_ns"] > back_at * 1e9, 20)
    say(verdict(), status()["problems"])
    return not goes_on and "20 s after the writer's restart, both taps' alerts still wait"


main(body)
