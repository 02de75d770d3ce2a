#!/usr/bin/env python3
"""A tap's machine boots and fails within one outage, with a clock that is 5 s slow throughout. Nothing can date its spooled frames, so
they must be counted as missed and raise no misdated alert, and the ingress must say what to do. With `unset` the clock is right, but no time service says so.
With `synchronised` or `control` one does, and the scan must be named at its time."""

import datetime
import sys
import time

from lib.base import D, S, log, main, sh, spawn
from lib.known import finish, ingest, scan, sig, up, wrong_clock
from lib.local import N, source
from lib.taps import send, tap


def body():
    up("--memory", "512MiB")
    tap("east")
    sh("ip", "address", "add", "192.0.2.1/32", "dev", "east")  # The wrong clock needs a packet socket.
    keepers = [n for n in N if "keeper" in n]
    sig("STOP", *keepers)
    clock = wrong_clock("first", 0 if sys.argv[1:] else -5)
    first = ingest("first", "east", env=clock | ({"NO_TIME_SERVICE": "1"} if "unset" in sys.argv else {}))
    time.sleep(6)  # It leaves frames in the ring while it hopes for the cluster.
    send("east", scan("10.1.0.1"))
    scanned_at = time.time()
    time.sleep(2.5)
    first.kill()
    time.sleep(2)
    # To this process alone, the machine has just booted.
    uptime = int(time.monotonic())
    rebooted = ["unshare", "--time", f"--monotonic=-{uptime}", f"--boottime=-{uptime}"]
    spawn("second", *rebooted, S, "ingest", "--dir", D, "-i", "east=east", "--ring", "96MiB")
    time.sleep(1)
    sig("CONT", *keepers)
    _, _, count = finish(5)
    if sys.argv[1:] in ([], ["unset"]):
        is_told = source("east")["missed"] >= 30 and "time service" in log("second")
        return (finish.saved or not is_told) and f"{len(finish.saved)} alerts, {source('east')}"
    if not finish.saved:
        return f"the scan is unnamed: {count}"
    error = datetime.datetime.fromisoformat(finish.saved[0]["timestamp"]).timestamp() - scanned_at - 1
    return abs(error) > 1 and f"the alert's time is off by {error:.1f} s"


main(body)
