#!/usr/bin/env python3
"""Three keepers and a live tap. The clock of k3 is 5 s slow, which the median is there to mask. Control's leader k1 is away for
12 s, as in a reboot. Of the two clocks that are left the slow one decides, so packet time falls behind, and leaps when k1 is back.
The leap is a blind spot: scans go unnamed though no frame is lost. `control`: the same reboot with right clocks."""

import os
import struct
import threading
import time

from lib.base import CONTROL, LIB, T, main
from lib.record import ingest, leader, must, sh, sig, start, tap, until, up
from lib.small import compare, scanners, source


def body():
    sh(f"gcc -shared -fPIC -O2 -o skew.so {LIB}/skew.c")
    with open("offset", "wb") as offset:
        offset.write(struct.pack("q", 0 if CONTROL else -5 * 10**9))
    up(3, workers=1, rules=None)
    sig("KILL", "k3")
    start("k3", env={**os.environ, "LD_PRELOAD": T + "/skew.so", "SKEW_FILE": T + "/offset"})
    must("keepers", "wait")
    tap("east")
    ingest("east", "east")
    until(lambda: source("east") and leader("control") == "k1", 20, "east, and k1 in the lead")
    quiet = threading.Event()
    sender = scanners("east", 1, every=0.1, stop=quiet)
    time.sleep(1)
    sig("KILL", "k1")
    time.sleep(12)
    start("k1")
    time.sleep(5)
    quiet.set()
    sender.join()
    time.sleep(2)
    missing, extra = ({key[:2] for key in keys} for keys in compare())
    unnamed = sorted(subject for rule, subject in missing - extra if rule == "address_scan")
    return unnamed and f"{len(unnamed)} scanners are unnamed: {unnamed[:3]}"


main(body)
