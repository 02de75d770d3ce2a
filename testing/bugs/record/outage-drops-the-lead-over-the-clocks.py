#!/usr/bin/env python3
"""The keepers' clocks are set back by 8 s (a preloaded clock_gettime), so packet time leads them, as the manual says. Later all keepers are down for 10 s,
and return with the same clocks. When recovery has ended, a scan must be named within 2 s. With `control` the outage lasts 3 s, less than the lead.
With `large`, 40 s and 45 s."""

import os
import sys
import time

from lib.base import CONTROL, T, main, say
from lib.record import alerts, ingest, keepers, must, sh, sig, start, status, tap, until, up
from lib.small import scan, send, source, verdict

SHIM = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t c, struct timespec *t) { static int (*real)(clockid_t, struct timespec *); if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int r = real(c, t); if (c == CLOCK_REALTIME) t->tv_sec -= SLOW; return r; }"""
SLOW, AWAY = (40, 45) if "large" in sys.argv else (8, 3 if CONTROL else 10)


def restart(away):
    sig("KILL", *keepers)
    time.sleep(away)
    start(*keepers, env={**os.environ, "LD_PRELOAD": T + "/slow.so"})
    must("keepers", "wait")


def body():
    sh(f"gcc -shared -fPIC -O2 -DSLOW={SLOW} -x c - -o slow.so", input=SHIM)
    up(3, workers=1, rules=None)
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    time.sleep(2)
    restart(0)
    time.sleep(4)
    restart(AWAY)
    time.sleep(14)
    sent_at = time.time()
    send("east", scan("10.2.0.1"))
    until(alerts, 60, "the scan's alert")
    delay = time.time() - sent_at
    say(f"the alert took {delay:.1f} s;", verdict(), status()["problems"])
    return (
        delay > 3 and f"an alert takes {delay:.1f} s, over 14 s after the outage"
    )  # 1 s of it is the wait for an answer


main(body)
