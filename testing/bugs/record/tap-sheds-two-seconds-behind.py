#!/usr/bin/env python3
"""One worker node stutters: it stands still for 1.2 s at a time, which is too short to lose its shards. The traffic is a steady 1,300 frames a second,
and alerts are never 4 s late. A tap may shed only when it is 10 s behind, and no alert may be missing.
With `control` the node stands still for 1.2 s just as often, but runs for a second in between."""

import random
import threading
import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, follow, ingest, sig, tap, thread, until, up
from lib.small import compare, scanners, source


def body():
    up(rules=None)
    tap("east")
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    time.sleep(1)
    stop, end = threading.Event(), time.time() + 100
    scanners("east", 1, 0.02, stop)
    time.sleep(2)

    def watch():
        while not stop.wait(1) and not source("east").get("refused"):
            pass

    watcher = thread(watch)
    while time.time() < end and watcher.is_alive():
        sig("STOP", "w1")
        time.sleep(1.2)
        sig("CONT", "w1")
        time.sleep(1 if CONTROL else random.uniform(0.002, 0.03))
    say("the stutter ends")
    time.sleep(2)
    stop.set()
    time.sleep(3)
    missing, _ = compare()
    delay = max(at - when(a) for at, a in R["seen"])
    say(f"the latest alert took {delay:.1f} s")
    assert delay < 8, "the machine is too slow: the cluster may really have been 10 s behind"
    return (
        source("east")["refused"]
        and f"{source('east')['refused']} frames refused as overload and {len(missing)} alerts missing, at most {delay:.1f} s behind"
    )


main(body)
