#!/usr/bin/env python3
"""All keepers (one machine) boot with the clock a day behind, and are restarted once it has been set by hand, to within a minute: it is 60 s slow.
No clock is ever ahead (a preloaded clock_gettime; the machine's clock is untouched). Alerts must keep their times, and a scan that spans the restarts must be named.
With `control` the clock is 60 s slow at both restarts."""

import os
import time

from lib.base import CONTROL, T, main, say
from lib.checker import when
from lib.record import alerts, ingest, keepers, must, sh, sig, start, tap, until, up
from lib.small import counts, scan, send, source, verdict

SHIM = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t c, struct timespec *t) { static int (*real)(clockid_t, struct timespec *); if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int r = real(c, t); if (c == CLOCK_REALTIME) t->tv_sec -= SLOW; return r; }"""


def restart(slow):
    sh(f"gcc -shared -fPIC -O2 -DSLOW={slow} -x c - -o new.so && mv new.so slow.so", input=SHIM)
    sig("KILL", *keepers)
    start(*keepers, env={**os.environ, "LD_PRELOAD": T + "/slow.so"})
    must("keepers", "wait")
    time.sleep(4)


def body():
    up(3, workers=1, rules=None)
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    time.sleep(2)
    spanning = scan("10.1.0.1")
    send("east", spanning[:13])
    time.sleep(1)
    restart(60 if CONTROL else 86400)
    restart(60)
    send("east", spanning[13:])
    sent_at = time.time()
    send("east", scan("10.2.0.1"))
    found = until(lambda: {a["src_ip"]: a for a in alerts()}.get("10.2.0.1"), 30, "the later scan's alert")
    ahead = when(found) - sent_at - 1
    time.sleep(1)
    is_named = any(a["src_ip"] == "10.1.0.1" for a in alerts())
    say(
        f"an alert is dated {ahead:.1f} s after its packets; the spanning scan is named: {is_named};",
        counts("east"),
        verdict(),
    )
    return (ahead > 5 or not is_named) and f"the cluster's time is {ahead / 3600:.1f} h ahead of every clock"


main(body)
