#!/usr/bin/env python3
"""A writer and its standby have a mirror each. While the keepers are away, the writer's link flaps, and later the standby's goes down and stays so.
The writer gets through to the keepers 0.7 s after the standby. That takes over to fill the flap, and the writer exits with 1, though only its link is up.
Its spool's frames are lost and in no count, and the tap is blind from then on. With `control` the writer's link does not flap."""

import contextlib
import threading
import time

from lib.base import CONTROL, main
from lib.record import cut, links, procs, run, sh, sig, status, tap, thread, until, up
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
    cure = cut(links("writer"))
    time.sleep(1)
    link("ma", "up" if CONTROL else "down", 0.3)
    link("ma", "up", 2.7)
    link("mb", "down", 4)
    sig("CONT", "k1", "k2", "k3")
    time.sleep(0.7)
    cure()
    time.sleep(5)
    stop.set()
    end = time.time() + 1
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 30, "the cluster to catch up")
    lost = count["ma"] - source("east")["accepted"]
    return (
        lost > 0 and f"{lost} frames that the writer's link carried are lost; its exit code is {procs['writer'].poll()}"
    )


main(body)
