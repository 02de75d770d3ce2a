#!/usr/bin/env python3
"""Three taps. The ingresses of west and north die half a second apart. East's alerts must go on after 13 s, and within 15 s.
With `control`, only west's dies."""

import time

from lib.base import CONTROL, main, say
from lib.checker import when
from lib.record import R, follow, ingest, sig, status, tap, until, up
from lib.small import scanners


def body():
    taps = ["east", "west", "north"]
    up(flags="--tune leave_source_after_ms=13000", rules=None)
    tap(*taps, witness=False)
    [ingest(t, t) for t in taps]
    until(lambda: len(status()["sources"]) == 3, 20, "sources")
    follow()
    [scanners(t, 1 + i, 0.1) for i, t in enumerate(taps)]
    time.sleep(5)
    sig("KILL", "west")
    lost = time.time()
    time.sleep(0.5)
    CONTROL or sig("KILL", "north")
    until(lambda: when(R["seen"][-1][1]) > lost + 12, 60)
    time.sleep(2)
    delay = max(at - when(a) for at, a in R["seen"] if a["src_ip"].startswith("10.1."))
    say(f"east's latest alert took {delay:.1f} s")
    return delay > 15 and f"an alert of east came {delay:.1f} s after its timestamp"


main(body)
