#!/usr/bin/env python3
"""The writer's copy of a mirror is 1.5 s late, which the manual allows. Its alerts take over 2 s with no fault, though a
standby has the frames at once. With `control`, both copies are in time."""

import threading
import time

from lib.base import CONTROL, main
from lib.live import await_sources, delays, ingest, scan, scans, send, up
from lib.local import follow
from lib.taps import tap


def body():
    up()
    tap("east", "copy", witness=False)
    ingest("writer", "east")
    await_sources("east")
    ingest("standby", "east=copy", flags=["--standby"])
    follow()
    time.sleep(1)
    for k in range(1, 6):
        scanner = f"10.1.0.{k}"
        scans[scanner] = ("copy", time.time())
        send("copy", scan(scanner))
        threading.Timer(0 if CONTROL else 1.5, send, ("east", scan(scanner))).start()
        time.sleep(0.2)
    time.sleep(4)
    soonest = min(delay for _, delay in delays())
    return soonest > 2 and f"the soonest alert took {soonest} s"


main(body)
