#!/usr/bin/env python3
"""A tap has two mirrors, each with a spool folder. Its writer is killed 1 s after a standby has started on the other. That one is killed 7 s later, just as the next
starts, and is started again 8 s later. Each was too young to take over, so the waits add up to over 15 s. With `control` each standby gets 7 s before the kill."""

import threading
import time

from lib.base import CONTROL, main, say
from lib.record import run, sig, start, status, tap, thread, until, up
from lib.small import scan, send, source

YOUNG = 7 if CONTROL else 1


def mirror(stop):
    for i in range(1000):
        if stop.wait(0.1):
            return
        frames = scan(f"10.1.{i % 250}.{1 + i // 250}")
        send("ma", frames)
        send("mb", frames)


def follow(stop, delays):
    while not stop.wait(0.3):
        asked, saved = time.time(), status().get("saved_ns")
        saved and delays.append(asked - saved / 1e9)


def body():
    up(rules=None, workers=1, flags="--shards 16")
    tap("ma", "mb", witness=False)
    line = "ingest --dir c/access/ingress --ring 16MiB"
    run("writer", f"{line} -i east=ma --spool-dir spool-a")
    until(lambda: source("east"), 20, "the source")
    thread(mirror, stop := threading.Event())
    time.sleep(5)
    thread(follow, stop, delays := [])
    run("first", f"{line} -i east=mb --spool-dir spool-b --standby")
    time.sleep(YOUNG)
    sig("KILL", "writer")
    time.sleep(7)
    run("second", f"{line} -i east=ma --spool-dir spool-a --standby")
    time.sleep(YOUNG if CONTROL else 0)
    sig("KILL", "first")
    time.sleep(8)
    start("first")
    end = time.time()
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, "the cluster to catch up")
    stop.set()
    say(f"the longest delay was {max(delays):.1f} s")
    return max(delays) > 15 and f"alerts were {max(delays):.1f} s late"


main(body)
