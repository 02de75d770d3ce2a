#!/usr/bin/env python3
"""A writer and its standby have a mirror each. While the keepers are away, the writer's link is down for 3 s. Just before it returns, the standby's goes down for 7 s.
The standby fills the writer's gap, and then writes on past its own. The 6.6 s of frames in the writer's spool are lost, and are in no count.
The source should get at least what the writer's interface saw. With `control` the standby's link stays up."""

import contextlib
import threading
import time

from lib.base import CONTROL, main
from lib.record import run, sh, sig, status, tap, thread, until, up
from lib.small import count, scan, send, source


def mirror(stop):
    for i in range(1000):
        if stop.wait(0.1):
            return
        frames = scan(f"10.1.{i % 250}.{1 + i // 250}")
        for name in ("east", "ma", "mb"):
            with contextlib.suppress(OSError):
                send(name, frames)


def link(name, state, then):
    sh(f"ip link set {name}o {state}")
    time.sleep(then)


def body():
    up(rules=None, workers=1, flags="--shards 16")
    tap("east", "ma", "mb", witness=False)
    line = "ingest --dir c/access/ingress --ring 16MiB"
    run("writer", f"{line} -i east=ma --spool-dir spool-a")
    until(lambda: source("east"), 20, "the source")
    run("standby", f"{line} -i east=mb --spool-dir spool-b --standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")
    thread(mirror, stop := threading.Event())
    time.sleep(5)
    sig("STOP", "k1", "k2", "k3")
    time.sleep(1)
    link("ma", "down", 2.6)
    link("mb", "up" if CONTROL else "down", 0.4)
    link("ma", "up", 6.6)
    link("mb", "up", 1)
    sig("CONT", "k1", "k2", "k3")
    time.sleep(3)
    stop.set()
    end = time.time() + 1
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 30, "the cluster to catch up")
    lost = count["ma"] - source("east")["accepted"]
    return (
        lost > 0
        and f"the source has {lost} frames fewer than the writer alone saw, and lists {source('east')['blind_spans']}"
    )


main(body)
