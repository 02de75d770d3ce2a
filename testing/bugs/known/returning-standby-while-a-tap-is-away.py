#!/usr/bin/env python3
"""As `returning-standby-*`, but a second tap is away from the keepers' restart on, so the horizon stands. The standby returns 1.6 s ahead, the leader
takes its word, and scans go unnamed though no frame is lost. With `control` the standby is not paused."""

import signal
import sys
import time

from lib import base, local
from lib.base import main, spawn
from lib.known import at, finish, ingest, sig, traffic, up, wrong_clock
from lib.local import N, follow, seen
from lib.taps import tap


def body():
    up("--memory", "512MiB")
    tap("east", "west")
    ingest("east", "east")
    west = ingest("west", "west")
    follow()
    time.sleep(2)
    standby = spawn("standby", base.S, "ingest", "--dir", base.D, "-i", "east", "--ring", "512MiB", "--standby")
    time.sleep(2)
    clocks = wrong_clock("keepers", -1800)
    traffic(every=0.25)
    at(0.5)
    west.kill()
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
    at(55)
    print(local.cli("seal", "west").stderr)
    at(60)
    finish()
    named = {a["src_ip"] for _, a in seen}
    unnamed = [k / 4 for k in range(40, 236) if f"10.1.{k}.1" not in named]
    return unnamed and f"the scanners of these seconds are unnamed: {unnamed}"


main(body)
