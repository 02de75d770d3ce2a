#!/usr/bin/env python3
"""docs/live-taps.md: while an ingress on the roster is away, "one that lacks frames which it may hold waits". A writer and its standby have a mirror each.
The standby is cut off for 8 s, and meanwhile the writer's link is down for 4 s. The writer goes on past the gap, and the frames that the standby holds are in no count.
With `outage` nobody is cut off: while the keepers are away, the writer's link is down for 4 s, and later the standby's for 1 s.
With `control` the standby has no fault."""

import contextlib
import sys
import threading
import time

from lib.base import CONTROL, main, say
from lib.record import cut, links, run, sh, sig, status, tap, thread, until, up
from lib.small import compare, scan, send, source

OUTAGE = "outage" in sys.argv[1:]


def mirror(stop):
    for i in range(1000):
        if stop.wait(0.1):
            return
        frames = scan(f"10.1.{i % 250}.{1 + i // 250}")
        for name in ("east", "ma", "mb"):
            with contextlib.suppress(OSError):
                send(name, frames)


def flap(name, seconds):
    sh(f"ip link set {name}o down")
    time.sleep(seconds)
    sh(f"ip link set {name}o up")


def body():
    up(rules=None, workers=1, flags="--shards 16")
    tap("east")
    tap("ma", "mb", witness=False)
    line = "ingest --dir c/access/ingress --ring 16MiB"
    run("writer", f"{line} -i east=ma --spool-dir spool-a")
    until(lambda: source("east"), 20, "the source")
    run("standby", f"{line} -i east=mb --spool-dir spool-b --standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")
    thread(mirror, stop := threading.Event())
    time.sleep(5)
    cure = cut([] if CONTROL or OUTAGE else links("standby"))
    OUTAGE and sig("STOP", "k1", "k2", "k3")
    time.sleep(2)
    flap("ma", 4)
    time.sleep(1)
    OUTAGE and not CONTROL and flap("mb", 1)
    time.sleep(1)
    cure()
    sig("CONT", "k1", "k2", "k3")
    time.sleep(3)
    stop.set()
    end = time.time() + 2
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, "the cluster to catch up")
    missing, _ = compare()
    say(source("east")["blind_spans"], status()["problems"])
    return missing and f"{len(missing)} alerts are missing"


main(body)
