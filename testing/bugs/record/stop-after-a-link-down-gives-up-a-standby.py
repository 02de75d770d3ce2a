#!/usr/bin/env python3
"""A writer and its standby have a mirror each. The standby is cut off for 9 s. Meanwhile the writer's link is down for 2 s, and the writer waits for
the standby. Then it gets SIGTERM, goes past the gap at once, and exits with 0. The frames that the standby holds are lost, and are in no count.
With `control` the writer is killed instead, which loses nothing."""

import contextlib
import threading
import time

from lib.base import CONTROL, main
from lib.record import cut, links, run, sh, sig, status, tap, thread, until, up
from lib.small import compare, counts, scan, send, source


def mirror(stop):
    for i in range(1000):
        if stop.wait(0.1):
            return
        frames = scan(f"10.1.{i % 250}.{1 + i // 250}")
        for name in ("east", "ma", "mb"):
            with contextlib.suppress(OSError):
                send(name, frames)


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
    cure = cut(links("standby"))
    time.sleep(2.5)
    sh("ip link set mao down; sleep 2; ip link set mao up; sleep 1")
    sig("KILL" if CONTROL else "TERM", "writer")
    time.sleep(3.5)
    cure()
    time.sleep(3)
    stop.set()
    end = time.time() + 2
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, "the cluster to catch up")
    missing, _ = compare()
    return missing and f"{len(missing)} alerts are missing; {counts('east')}"


main(body)
