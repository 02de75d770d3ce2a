#!/usr/bin/env python3
"""The keepers' clocks are set back by 60 s (a preloaded clock_gettime), so packet time leads them, as the manual says. Later all keepers
are down for 14 s. In that outage a new ingress is started, and the old one is stopped 2 s later, so every frame is in a spool. No running
tap has counted through the outage, so time resumes where it stood, and the new capture is dated over the old one's spool.
Every frame must be accepted, and every scanner named. With `control` the ingress is left alone.
With `plain` the clocks are right. With `large` the outage lasts 40 s. With `reload`, SIGHUP; with `second`, a second tap starts instead."""

import os
import sys
import threading
import time

from lib.base import CONTROL, T, main, say
from lib.record import alerts, ingest, keepers, must, procs, sh, sig, start, status, tap, until, up
from lib.small import counts, scanners, source, verdict

SHIM = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t c, struct timespec *t) { static int (*real)(clockid_t, struct timespec *); if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int r = real(c, t); if (c == CLOCK_REALTIME) t->tv_sec -= SLOW; return r; }"""
SLOW, AWAY = 0 if "plain" in sys.argv else 60, 32 if "large" in sys.argv else 6


def resume():
    start(*keepers, env={**os.environ, "LD_PRELOAD": T + "/slow.so"})
    must("keepers", "wait")


def body():
    sh(f"gcc -shared -fPIC -O2 -DSLOW={SLOW} -x c - -o slow.so", input=SHIM)
    up(3, workers=1, rules=None)
    tap("east", "west", witness=False)
    ingest("old", "east")
    until(lambda: source("east"), 20, "east")
    time.sleep(2)
    sig("KILL", *keepers)
    resume()
    time.sleep(3)
    scanners("east", 1, stop=(stop := threading.Event()))
    time.sleep(2)
    sig("KILL", *keepers)
    time.sleep(AWAY)
    if "reload" in sys.argv:
        sig("HUP", "old")
    elif "second" in sys.argv:
        ingest("new", "west")
        time.sleep(1)
        scanners("west", 2, stop=stop)
    elif not CONTROL:
        ingest("new", "east")
        time.sleep(2)
        sig("TERM", "old")
    time.sleep(6)
    resume()
    time.sleep(18)
    stop.set()
    time.sleep(4)
    east, named = counts("east"), len({a["src_ip"] for a in alerts() if a.get("src_ip", "").startswith("10.1.")})
    say(east, counts("west"), source("east")["blind_spans"], status()["packets"]["refused_by_reason"], verdict())
    say(
        {n: p.poll() for n, p in procs.items() if n in ("old", "new")},
        sh("grep -hv 'Waiting\\|If it is' old.log new.log; true"),
    )
    if "reload" in sys.argv:
        sh("kill -9 " + open("old.log").read().split("The successor ")[1].split()[0] + "; true")
    lost = {n: c for n in ("east", "west") if (c := counts(n))["sent"] != (c["accepted"] or 0)}
    return (
        named < east["sent"] // 26 or lost
    ) and f"{named} of {east['sent'] // 26} scanners on east named; frames lost: {lost}"


main(body)
