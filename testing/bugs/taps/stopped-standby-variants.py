#!/usr/bin/env python3
"""East's writer is cut off for 14 s, and 1 s into that a standby is told to stop. The writer holds every frame, so none may be lost.

With `restart`, the stopped standby is started again once it has exited.
With `pause`, the writer is paused instead. With `reset`, the cut resets its connections, as its crash would. In `control` the standby is not stopped."""

import sys
import threading
import time

from lib.base import CONTROL, main, say
from lib.record import cut, ingest, links, procs, run, sig, start, status, tap, until, up
from lib.small import compare, counts, scanners, source


def east(name, flags=""):
    run(name, f"ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool-{name} {flags}")


def body():
    up(rules=None)
    tap("east")
    tap("west", witness=False)
    east("writer")
    ingest("west", "west")
    until(lambda: source("east") and source("west"), 20, "the sources")
    stop = threading.Event()
    scanners("east", 1, every=0.1, stop=stop)
    east("standby", "--standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")
    time.sleep(3)
    if "pause" in sys.argv:
        sig("STOP", "writer")
    how = ("reject with tcp reset", "reply") if "reset" in sys.argv else ()
    cure = (lambda: sig("CONT", "writer")) if "pause" in sys.argv else cut(links("writer"), *how)
    back_at = time.time() + 14
    time.sleep(1)
    if not CONTROL:
        sig("TERM", "standby")
        say("the standby exits with", procs["standby"].wait(12), source("east")["standing"])
        "restart" in sys.argv and start("standby")
    time.sleep(max(0, back_at - time.time()))
    cure()
    time.sleep(5)
    stop.set()
    end = time.time() + 2
    while status().get("saved_ns", 0) < end * 1e9 and time.time() < end + 12:
        time.sleep(0.5)
    missing, extra = compare()
    say(source("east")["blind_spans"], {name: it.poll() for name, it in procs.items()})
    return (missing or extra) and f"{len(missing)} alerts are missing, {len(extra)} extra; {counts('east')}"


main(body)
