#!/usr/bin/env python3
"""East's writer is killed, and 1 s later its standby is told to stop. The standby sends every frame and exits with 0, but leaves the source open, so the
other tap's alerts are held until `seine seal`. With `near` the two share a spool folder. In `control` the standby is stopped 5 s after the kill."""

import sys
import time

from lib.base import CONTROL, main, say
from lib.record import ingest, procs, run, sig, status, tap, until, up
from lib.small import scanners, source, verdict


def start(name, flags=""):
    spool = "east" if "near" in sys.argv else name
    run(name, f"ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool-{spool} {flags}")


def body():
    up(rules=None)
    tap("east", "west", witness=False)
    start("writer")
    ingest("west", "west")
    until(lambda: source("east") and source("west"), 20, "the sources")
    start("standby", "--standby")
    scanners("east", 1, every=0.1)
    scanners("west", 2)
    time.sleep(3)
    sig("KILL", "writer")
    time.sleep(5 if CONTROL else 0 if "near" in sys.argv else 1)
    sig("TERM", "standby")
    say("the standby exits with", procs["standby"].wait(30), open("standby.log").read()[-400:])
    time.sleep(10)
    behind = time.time() - status()["saved_ns"] / 1e9
    say(source("east")["standing"], verdict())
    return behind > 8 and f"west's alerts are {behind:.0f} s behind"


main(body)
