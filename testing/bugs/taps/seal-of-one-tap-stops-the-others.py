#!/usr/bin/env python3
"""One ingress reads two taps, as in the manual. West's link goes down for good, and the operator seals west, as the manual says.
East's capture must go on. With `pause`, there is no seal: only west has a standby, and the ingress is paused for 4 s.
With `control`, each tap has an ingress of its own."""

import sys
import threading
import time

from lib.base import CONTROL, main, say
from lib.record import cli, ingest, procs, sh, sig, tap, until, up
from lib.small import compare, scanners, source, verdict


def body():
    up(rules=None)
    tap("east")
    tap("west", witness=False)
    ingest("both", "east", "" if CONTROL else "-i west=west")
    CONTROL and ingest("other", "west")
    until(lambda: source("east") and source("west"), 20, "sources")
    time.sleep(1)
    stop = threading.Event()
    scanners("east", 1, stop=stop)
    time.sleep(3)
    if "pause" in sys.argv:
        scanners("west", 2)
        ingest("spare", "west", "--standby")
        time.sleep(3)
        names = ["both"] + ["other"] * CONTROL
        sig("STOP", *names)
        time.sleep(4)
        sig("CONT", *names)
    else:
        sh("ip link set dev westo down")
        time.sleep(2)
        say("before:", verdict())
        say("seine seal west:", cli("seal", "west").returncode)
    time.sleep(10)
    stop.set()
    time.sleep(3)
    say("east's ingress:", procs["both"].poll(), open("both.log").read().splitlines()[-2:])
    say("after:", verdict())
    missing, _ = compare()
    return missing and f"{len(missing)} scans on east are not named"


main(body)
