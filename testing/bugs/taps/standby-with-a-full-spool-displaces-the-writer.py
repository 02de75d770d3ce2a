#!/usr/bin/env python3
"""A tap's standby has a smaller spool than its writer, and fills it in an outage of 25 s. The writer's path returns 4 s after the keepers do.
The writer holds every frame, and a tap that is cut off is waited for, so none may be refused. With `control` both paths return together."""

import threading
import time

from lib.base import CONTROL, main
from lib.record import catch_up, cut, ingest, keepers, links, run, sig, start, tap, until, up
from lib.small import compare, counts, scanners, source


def body():
    up(rules=None)
    tap("east")
    ingest("writer", "east")
    until(lambda: source("east"), 20, "the source")
    stop = threading.Event()
    scanners("east", 1, every=0.05, stop=stop)
    run(
        "standby",
        "ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool-other --standby --spool 256KiB",
    )
    until(lambda: source("east").get("standbys"), 20, "the standby")
    time.sleep(5)
    sig("KILL", *keepers)
    time.sleep(25)
    cure = cut([] if CONTROL else links("writer"))
    start(*keepers)
    time.sleep(4)
    cure()
    time.sleep(3)
    stop.set()
    catch_up()
    missing, _ = compare()
    return missing and f"{len(missing)} scans are not named; {counts('east')}"


main(body)
