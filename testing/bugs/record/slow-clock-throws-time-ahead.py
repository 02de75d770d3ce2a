#!/usr/bin/env python3
"""Three keepers and a live tap. The clock of k3 is a day behind (a preloaded clock_gettime; the machine's clock is untouched), which the median is there to
mask. Control's leader k1 is restarted, and is away for 4 s. No clock is ever ahead. Alerts must keep their times, and a scan that spans the restart must be named.
`all`: no keeper fails alone; all three (one machine) boot with the clock a day behind, and are restarted once it is right. `control`: the same faults with right clocks."""

import os
import sys
import time

from lib.base import CONTROL, T, main, say
from lib.checker import when
from lib.record import alerts, detect, ingest, keepers, leader, must, sh, sig, start, status, stop_dumps, tap, until, up
from lib.small import counts, scan, send, source, verdict

SHIM = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t c, struct timespec *t) { static int (*real)(clockid_t, struct timespec *); if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int r = real(c, t); if (c == CLOCK_REALTIME) t->tv_sec -= 86400; return r; }"""


def restart(names, away=0, **k):
    sig("KILL", *names)
    time.sleep(away)
    start(*names, **k)
    must("keepers", "wait")


def body():
    sh("gcc -shared -fPIC -O2 -x c - -o slow.so", input=SHIM)
    slow = {} if CONTROL else dict(env={**os.environ, "LD_PRELOAD": T + "/slow.so"})
    up(3, workers=1, rules=None)
    if "all" not in sys.argv:
        restart(["k3"], **slow)
    tap("east")
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    time.sleep(2)
    until(lambda: leader("control") == "k1", 20, "k1 leads")
    spanning = scan("10.1.0.1")
    send("east", spanning[:13])
    time.sleep(2)
    if "all" in sys.argv:
        restart(keepers, **slow)
        time.sleep(4)
        restart(keepers)
    else:
        restart(["k1"], 4)
    time.sleep(6)
    send("east", spanning[13:])
    sent_at = time.time()
    send("east", scan("10.2.0.1"))
    found = until(lambda: {a["src_ip"]: a for a in alerts()}.get("10.2.0.1"), 20, "the later scan's alert")
    ahead = when(found) - sent_at - 1
    time.sleep(2)
    say(verdict(), status()["problems"])
    stop_dumps()
    missing = {a["src_ip"] for a in detect("-r", "east.pcap")} - {a["src_ip"] for a in alerts()}
    say(f"an alert is dated {ahead:.1f} s after its packets; missing {missing};", counts("east"))
    return (
        abs(ahead) > 5 or missing
    ) and f"the cluster's time is {ahead / 3600:.1f} h ahead of every clock; not named: {missing}"


main(body)
