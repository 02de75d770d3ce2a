#!/usr/bin/env python3
"""The keepers are away for a while, and the running ingress's spool file is harmed in that time. The frames in it may be lost and must
count as `missed`. But all frames that come after the outage must be accepted, and all taps' alerts be in time again within 15 s.
  deleted (default)  The file is deleted in an outage of 6 s. The tap never sends a frame again, though its ingress runs and captures.
  zeroed             Most of the file reads as zeros after an outage of 45 s. All alerts wait 26 s more, and sound frames become `late`.
With `control` the file is left alone."""

import os
import sys
import time

from lib.base import CONTROL, D, main
from lib.live import at, await_sources, delays, finish, ingest, keepers, now, scans, traffic, up
from lib.local import follow, sig
from lib.taps import tap


def body():
    is_zeroed = "zeroed" in sys.argv
    back = 48 if is_zeroed else 9
    up()
    tap("east", "west")
    follow()
    east = ingest("east", "east")
    ingest("west", "west")
    await_sources("east", "west")
    traffic("east", "west")
    at(3)
    sig("STOP", *keepers())
    at(back - 2)
    files = [e.path for e in os.scandir(D + "/data/spool/east") if e.name.endswith(".spool")]
    assert files, "nothing was spooled"
    for path in [] if CONTROL else files:
        if not is_zeroed:
            os.remove(path)
            continue
        with open(path, "r+b") as file:
            size = os.path.getsize(path)
            file.seek(size // 20)
            file.write(bytes(size * 8 // 10))
    at(back)
    sig("CONT", *keepers())
    at(back + 45)
    print("the ingress of east:", "runs" if east.poll() is None else f"exited with {east.poll()}")
    missing, extra, count = finish()
    named, began = {a["src_ip"] for a in finish.saved}, time.time() - now()
    later = [c for c, (n, t) in scans.items() if n == "east" and t - began > back + 2]
    lost = [c for c in later if c not in named]
    wait = max(t + delay - max(t + 1, back) for t, delay in delays())
    print(f"alerts waited up to {wait:.1f} s after the keepers' return")
    return [
        b
        for b in (
            lost and f"{len(lost)} of the {len(later)} scanners that came on east after the outage are not named",
            count["east"]["uncounted"] and f"{count['east']['uncounted']} frames are in no count",
            count["east"]["refused"] and f"{count['east']['refused']} sound frames were refused",
            wait > 15 and f"alerts waited {wait:.1f} s",
        )
        if b
    ]


main(body)
