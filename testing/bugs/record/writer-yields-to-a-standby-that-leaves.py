#!/usr/bin/env python3
"""East's writer is paused for 2.15 s, and 1 s into that its standby is told to stop. The standby takes over to hand in its last frames. The writer returns,
finds itself replaced, and exits with 1. The standby ends the source and exits with 0, so nobody captures. In `control` the standby is not stopped."""

import threading
import time

from lib.base import CONTROL, main, say
from lib.record import procs, run, sig, tap, until, up
from lib.small import compare, counts, scanners, source, verdict


def east(name, flags=""):
    run(name, f"ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool-{name} {flags}")


def body():
    up(rules=None)
    tap("east")
    east("writer")
    until(lambda: source("east"), 20, "the source")
    stop = threading.Event()
    scanners("east", 1, every=0.1, stop=stop)
    east("standby", "--standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")
    time.sleep(3)
    sig("STOP", "writer")
    time.sleep(1)
    CONTROL or sig("TERM", "standby")
    time.sleep(1.15)
    sig("CONT", "writer")
    time.sleep(5)
    stop.set()
    time.sleep(2)
    missing, _ = compare()
    say(source("east")["standing"], verdict(), {name: procs[name].poll() for name in ("writer", "standby")})
    return missing and f"{len(missing)} alerts are missing; {counts('east')}"


main(body)
