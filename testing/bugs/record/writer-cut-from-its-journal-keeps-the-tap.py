#!/usr/bin/env python3
"""Six keepers. For 35 s the writer of the tap west cannot reach the three keepers of its journal, but still reaches control. West has a healthy standby.
No frame may be lost, and east's alerts must come within 15 s. With `control` the writer is cut from all six keepers."""

import threading
import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, cut, follow, ingest, keepers, status, tap, until, up
from lib.small import compare, counts, scanners, source


def body():
    up(6, rules=None)
    tap("east", "west")
    for t in ("east", "west"):
        ingest(t, t)
        until(lambda t=t: source(t), 20, t)
    ingest("spare", "west", "--standby")
    follow()
    until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 60, "balance")
    time.sleep(2)
    stop = threading.Event()
    scanners("east", 1, stop=stop)
    scanners("west", 2, stop=stop)
    time.sleep(6)
    assert source("west")["standbys"] == 1
    groups = {g["name"]: set(g["members"]) for g in status()["groups"]}
    away = keepers if CONTROL else groups["journal-1"]
    assert groups["control"] != groups["journal-1"]
    say("west's writer is cut from", sorted(away))
    cure = cut([("west", k) for k in away])
    time.sleep(20)
    say(status()["problems"], "standbys:", source("west")["standbys"])
    time.sleep(15)
    cure()
    time.sleep(6)
    stop.set()
    time.sleep(3)
    missing, _ = compare()
    delay = max(at - when(a) for at, a in R["seen"] if a["src_ip"].startswith("10.1."))
    say(f"east's latest alert took {delay:.1f} s")
    return (
        missing or delay > 15
    ) and f"{len(missing)} alerts are missing, and east's took {delay:.1f} s; west: {counts('west')}"


main(body)
