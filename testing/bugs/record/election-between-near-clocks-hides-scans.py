#!/usr/bin/env python3
"""Three keepers and a live tap. The clock of k1 is 0.2 s slow and that of k2 0.2 s fast, so the median is right and never moves.
Control's leader k1 is restarted. If each leader tells its own clock, the cluster's time leaps by 0.4 s. The leap is a blind spot:
scans go unnamed though no frame is lost. `control`: the same restart with right clocks."""

import os
import struct
import threading
import time

from lib.base import CONTROL, LIB, T, main
from lib.record import ingest, leader, must, sh, sig, start, tap, until, up
from lib.small import compare, scanners, source


def restart(name, offset_ms, away=0):
    with open(name + ".offset", "wb") as file:
        file.write(struct.pack("q", 0 if CONTROL else offset_ms * 10**6))
    sig("KILL", name)
    time.sleep(away)
    start(name, env={**os.environ, "LD_PRELOAD": T + "/skew.so", "SKEW_FILE": f"{T}/{name}.offset"})
    must("keepers", "wait")


def body():
    sh(f"gcc -shared -fPIC -O2 -o skew.so {LIB}/skew.c")
    up(3, workers=1, rules=None)
    restart("k2", 200)
    restart("k1", -200)
    until(lambda: leader("control") == "k1", 20, "k1 in the lead")
    tap("east")
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    quiet = threading.Event()
    sender = scanners("east", 1, every=0.1, stop=quiet)
    time.sleep(1)
    restart("k1", -200, away=2)
    time.sleep(2)
    quiet.set()
    sender.join()
    time.sleep(3)
    missing, extra = ({key[:2] for key in keys} for keys in compare())
    unnamed = sorted(subject for rule, subject in missing - extra if rule == "address_scan")
    return unnamed and f"{len(unnamed)} scanners are unnamed: {unnamed[:3]}"


main(body)
