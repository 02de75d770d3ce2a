#!/usr/bin/env python3
"""The writer's copy of a mirror is 1.5 s late, which the manual allows. Once both copies have had frames for a while, the standby
must write, so that alerts take under 2 s. No frame may be lost by that. With `control`, both copies are in time."""

import threading
import time

from lib.base import CONTROL, main, until
from lib.live import await_sources, delays, ingest, scan, scans, send, source, up
from lib.local import follow
from lib.taps import sent, tap

SCANS, JUDGED = 45, 20


def body():
    up()
    tap("east", "copy", witness=False)
    ingest("writer", "east")
    await_sources("east")
    ingest("standby", "east=copy", flags=["--standby"])
    assert until(lambda: source("east")["standbys"], 30, 0.2)
    follow()
    time.sleep(1)
    for k in range(1, 1 + SCANS):
        scanner = f"10.1.0.{k}"
        scans[scanner] = ("copy", time.time())
        send("copy", scan(scanner))
        threading.Timer(0 if CONTROL else 1.5, send, ("east", scan(scanner))).start()
        time.sleep(0.2)
    time.sleep(4)
    named, accepted = sorted(delays()), source("east")["accepted"]
    if (len(named), accepted) != (SCANS, sent["copy"]):
        return f"{len(named)} of {SCANS} scans are named, and {accepted} of {sent['copy']} frames accepted"
    print("delays:", *(delay for _, delay in named))
    slowest = max(delay for _, delay in named[-JUDGED:])
    return slowest > 2 and f"the slowest of the last alerts took {slowest} s"


main(body)
