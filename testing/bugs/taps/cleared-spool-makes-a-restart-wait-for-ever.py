#!/usr/bin/env python3
"""The spool folder of a healthy ingress is emptied, when it holds no frame. The ingress runs on, but never makes its lock again. Later it
crashes and is restarted with the same folder. All taps' alerts must be back within 15 s, but the successor waits for the dead one.
With `control` the folder is left alone. With `outage` it is emptied in an outage, so that the ingress notices and logs it."""

import shutil
import sys

from lib.base import CONTROL, D, main
from lib.live import at, await_sources, delays, ingest, keepers, scans, traffic, up
from lib.local import follow, sig, status
from lib.taps import tap


def body():
    up()
    tap("east", "west", witness=False)
    follow()
    east = ingest("east", "east")
    ingest("west", "west")
    await_sources("east", "west")
    traffic("east", "west")
    base = 10 if "outage" in sys.argv else 0
    if base:
        sig("STOP", *keepers())
    at(2)
    if not CONTROL:
        shutil.rmtree(D + "/data/spool/east")
    if base:
        at(4)
        sig("CONT", *keepers())
    at(base + 4)
    east.kill()
    east.wait()
    ingest("east2", "east")
    at(base + (64 if "long" in sys.argv else 24))
    print([p["text"] for p in status()["named_problems"]])
    last = max(t for t, _ in delays())
    print(f"{len(delays())} of {len(scans)} scanners are named, the last from {last} s; the crash was at {base + 4} s")
    return last < base + 6 and "no alert of either tap has come in the 20 s since the restart"


main(body)
