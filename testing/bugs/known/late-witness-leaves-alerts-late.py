#!/usr/bin/env python3
"""All keepers restart after 8 s with clocks that are half an hour slow. One tap's ingress restarts with them. The other's has counted across the outage, and
is heard 5 s later. Its word is no longer taken, so its alerts stay late by the outage's length. In `control` it is heard at once."""

import signal
import sys
import time

from lib.base import main, spawn
from lib.known import at, finish, ingest, sig, traffic, up, wrong_clock
from lib.local import N, follow, seen
from lib.taps import tap

EVERY = 0.2


def body():
    up("--memory", "512MiB")
    tap("east", "west")
    east, west = ingest("east", "east"), ingest("west", "west")
    follow()
    time.sleep(2)
    clocks = wrong_clock("keepers", -1800)
    began = time.time()
    traffic(every=EVERY)
    at(2)
    keepers = [n for n in N if "keeper" in n]
    sig("KILL", *keepers)
    west.kill()
    at(10)
    "control" in sys.argv or east.send_signal(signal.SIGSTOP)
    for name in keepers:
        N[name]["pid"] = spawn(name, *N[name]["command"], env=clocks).pid
    ingest("west", "west")
    at(15)
    east.send_signal(signal.SIGCONT)
    at(32)
    finish(12)
    seen_at = {a["src_ip"]: t for t, a in reversed(seen)}
    soonest = min(seen_at.get(f"10.1.{k}.1", 1e99) - began - k * EVERY for k in range(150, 155))
    print(f"alerts take {soonest:.1f} s, 20 s after the restart")
    return soonest > 3 and "alerts stay late"


main(body)
