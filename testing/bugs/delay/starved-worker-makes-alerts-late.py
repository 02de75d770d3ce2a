#!/usr/bin/env python3
"""The only worker node gets 2 ms of one core in every 300. Ingress begins to refuse too late, so alerts can take over 15 s, and
the scans in the pairs that it refuses are never named. With `control`, the node runs freely."""

import os
import time

from lib.base import CONTROL, main, stop
from lib.live import await_sources, delays, flood, ingest, now, scans, traffic, up, workers
from lib.local import N, follow, sig, status
from lib.taps import counts, tap


def body():
    up(workers=1)
    tap("east", witness=False)
    ingest("east", "east")
    await_sources("east")
    follow()
    (name,) = workers()
    for thread in os.listdir(f"/proc/{N[name]['pid']}/task"):
        os.sched_setaffinity(int(thread), [max(os.sched_getaffinity(0))])
    traffic("east")
    flooded = flood("east", 40_000, 20, "flows")
    while now() < 20:
        if not CONTROL:
            sig("STOP", name)
        time.sleep(0.3)
        sig("CONT", name)
        time.sleep(0.002)
    flooded()
    stop.set()
    time.sleep(5)
    longest, unnamed = max(delay for _, delay in delays()), len(scans) - len(delays())
    print(
        f"the latest alert took {longest} s, and {unnamed} of {len(scans)} scanners are unnamed",
        counts(status(), ["east"]),
    )
    return (longest > 15 or unnamed) and "alerts are late or missing"


main(body)
