#!/usr/bin/env python3
"""Two ingresses capture one tap, each with its own spool. The writer A is cut off for 27 s. The standby B takes over, crashes, and is restarted 2 s later.
A holds the frames of B's gap and returns well within the minute, but is given up after 11 s. With `control` the roles are swapped: A is the standby."""

import threading
import time

from lib.base import CONTROL, main, say
from lib.record import cut, links, procs, run, sig, start, status, tap, until, up
from lib.small import compare, counts, scanners, source


def body():
    up(rules=None)
    tap("east")
    first, second = "ba" if CONTROL else "ab"
    line = "ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool-"
    run(first, line + first)
    until(lambda: source("east"), 20, "the source")
    run(second, line + second + " --standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")
    stop = threading.Event()
    scanners("east", 1, every=0.1, stop=stop)
    time.sleep(2)
    cure = cut(links("a"))
    time.sleep(5)
    sig("KILL", "b")
    time.sleep(2)
    start("b")
    time.sleep(20)
    cure()
    time.sleep(4)
    stop.set()
    end = time.time() + 2
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, "the cluster to catch up")
    missing, _ = compare()
    say(source("east")["blind_spans"], "A's exit:", procs["a"].poll())
    return (missing or source("east")["missed"]) and f"{len(missing)} alerts are missing; {counts('east')}"


main(body)
