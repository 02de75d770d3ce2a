#!/usr/bin/env python3
"""A standby has just started on another copy of the mirror. The writer is cut off for 8 s, and in that time the standby is told to stop.
The writer holds every frame, so none may be lost. With `control` the standby is not stopped. With `old` it has run for 7 s.
With `two`, a second tap carries time on, and the cut lasts 18 s. With `untied`, no frame passes between the standby's start and the cut."""

import sys
import threading
import time

from lib.base import CONTROL, main, say
from lib.record import cut, ingest, links, procs, run, sh, sig, status, tap, until, up
from lib.small import compare, count, counts, lock, scanners, source

IS_PAIR, IS_UNTIED = "two" in sys.argv[1:], "untied" in sys.argv[1:]


def body():
    up(rules=None)
    tap("east")
    tap("copy", witness=False)
    sh("tc qdisc add dev easto clsact")
    sh("tc filter add dev easto egress u32 match u32 0 0 action mirred egress mirror dev copyo")
    ingest("writer", "east")
    until(lambda: source("east"), 20, "the source")
    if IS_PAIR:
        tap("west", witness=False)
        ingest("west", "west")
        until(lambda: source("west"), 20, "the second source")
    stop = threading.Event()
    scanners("east", 1, every=0.1, stop=stop)
    time.sleep(2)
    IS_UNTIED and lock.acquire()
    run("standby", "ingest --dir c/access/ingress -i east=copy --ring 96MiB --spool-dir spool-other --standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")
    if not IS_UNTIED:
        seen_by_one = count["east"]
        until(lambda: source("east")["accepted"] > seen_by_one, 20, "a frame that both have seen")
    time.sleep(7 * ("old" in sys.argv))
    cure = cut(links("writer"))
    IS_UNTIED and lock.release()
    time.sleep(1)
    CONTROL or sig("TERM", "standby")
    time.sleep(17 if IS_PAIR else 7)
    cure()
    time.sleep(6)
    stop.set()
    end = time.time() + 2
    while status().get("saved_ns", 0) < end * 1e9 and time.time() < end + 12:
        time.sleep(0.5)
    missing, _ = compare()
    say(source("east"), {name: procs[name].poll() for name in ("writer", "standby")})
    return missing and f"{len(missing)} alerts are missing; {counts('east')}"


main(body)
