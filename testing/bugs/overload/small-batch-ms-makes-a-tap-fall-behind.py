#!/usr/bin/env python3
"""A cluster with `--tune batch_ms=2`, which the manual allows and offers for earlier alerts, watches one tap with 2,000 frames a second and has no fault.
Alerts must come within 2 s. With `control` it is 10."""

import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, follow, ingest, status, tap, until, up, wire
from lib.small import source


def body():
    up(3, 1, f"--tune batch_ms={10 if CONTROL else 2}")
    tap("east", witness=False)
    ingest("writer", "east")
    until(lambda: source("east"), 20, "the source")
    follow()
    wire(["east"], seconds=99, rate=2000)
    time.sleep(20)
    s, worst = status(), max(at - when(alert) for at, alert in R["seen"])
    say(f"worst delay {worst:.1f} s; the pipeline lags {s['lag_ms']} ms, the spool {s['sources'][0]['spooled_ms']} ms")
    return worst > 2 and f"alerts are {worst:.1f} s late, and fall further behind"


main(body)
