#!/usr/bin/env python3
"""All keepers restart with clocks that are half an hour slow. The tap stays ahead of their time, and its alerts still take over
2 s when recovery has ended. With `forward` they are 5 s fast: the leap is a blind spot, and scans go unnamed though no frame
is lost. With `control`, the clocks are right."""

import sys
import time

from lib.base import main, spawn
from lib.known import at, finish, ingest, sig, traffic, up, wrong_clock
from lib.local import N, follow, seen
from lib.taps import tap

EVERY = 0.2


def body():
    up("--memory", "512MiB")
    tap("east")
    ingest("east", "east")
    follow()
    time.sleep(2)
    is_forward = "forward" in sys.argv
    clocks = wrong_clock("keepers", 0 if "control" in sys.argv else 5 if is_forward else -1800)
    began = time.time()
    traffic(every=EVERY)
    at(2)
    keepers = [n for n in N if "keeper" in n]
    sig("KILL", *keepers)
    at(3)
    for name in keepers:
        N[name]["pid"] = spawn(name, *N[name]["command"], env=clocks).pid
    at(7 if is_forward else 19)
    finish()
    seen_at = {a["src_ip"]: t for t, a in reversed(seen)}
    if is_forward:
        unnamed = [k for k in range(30) if f"10.1.{k}.1" not in seen_at]
        return unnamed and f"{len(unnamed)} of 30 scanners are unnamed"
    soonest = min(seen_at[f"10.1.{k}.1"] - began - k * EVERY for k in range(88, 93))
    return soonest > 2 and f"alerts take {soonest:.1f} s, over 14 s after the restart"


main(body)
