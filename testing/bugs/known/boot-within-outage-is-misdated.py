#!/usr/bin/env python3
"""A tap's machine boots and fails within one outage, with a clock that is 5 s slow throughout. Its spooled frames keep their wrong
times, and so does their alert. With `control`, its clock is right."""

import datetime
import sys
import time

from lib.base import D, S, main, sh, spawn
from lib.known import finish, ingest, scan, sig, up, wrong_clock
from lib.local import N
from lib.taps import send, tap


def body():
    up("--memory", "512MiB")
    tap("east")
    sh("ip", "address", "add", "192.0.2.1/32", "dev", "east")  # The wrong clock needs a packet socket.
    keepers = [n for n in N if "keeper" in n]
    sig("STOP", *keepers)
    first = ingest("first", "east", env=wrong_clock("first", 0 if "control" in sys.argv else -5))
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
    if not finish.saved:
        return f"the scan is unnamed: {count}"
    error = datetime.datetime.fromisoformat(finish.saved[0]["timestamp"]).timestamp() - scanned_at - 1
    return abs(error) > 1 and f"the alert's time is off by {error:.1f} s"


main(body)
