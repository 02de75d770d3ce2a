#!/usr/bin/env python3
"""The keepers restart with clocks that were set back, so packet time runs slow. A standby is then paused for 40 s, and returns 1.6 s ahead. The leader takes its
word, so the healthy writer's time leaps, and scans go unnamed though no frame is lost. With `control` the standby is not paused."""

import signal
import sys
import time

from lib import base
from lib.base import main, spawn
from lib.known import at, finish, ingest, sig, traffic, up, wrong_clock
from lib.local import N, follow, seen
from lib.taps import tap


def body():
    up("--memory", "512MiB")
    tap("east")
    ingest("east", "east")
    follow()
    time.sleep(2)
    standby = spawn("standby", base.S, "ingest", "--dir", base.D, "-i", "east", "--ring", "512MiB", "--standby")
    time.sleep(2)
    clocks = wrong_clock("keepers", -1800)
    traffic(every=0.25)
    at(1)
    keepers = [n for n in N if "keeper" in n]
    sig("KILL", *keepers)
    at(1.5)
    for name in keepers:
        N[name]["pid"] = spawn(name, *N[name]["command"], env=clocks).pid
    at(10)
    "control" in sys.argv or standby.send_signal(signal.SIGSTOP)
    at(50)
    standby.send_signal(signal.SIGCONT)
    at(60)
    finish()
    named = {a["src_ip"] for _, a in seen}
    unnamed = [k / 4 for k in range(40, 236) if f"10.1.{k}.1" not in named]
    return unnamed and f"the scanners of these seconds are unnamed: {unnamed}"


main(body)
