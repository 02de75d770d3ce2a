#!/usr/bin/env python3
"""A healthy cluster on a live tap has 30 rules ($PATTERNS) with patterns such as `(?i)cmd7=.{0,24}(wget|curl)`. An operator changes one threshold ($CHANGES times).
No fault: alerts must come within 2 s. Then all keepers are killed and started at once: alerts must come within 15 s.
With `control` the patterns are `(?i)cmd7=(wget|curl)`, which compile at once."""

import os
import threading
import time

from lib.base import CONTROL, T, main, say
from lib.checker import when
from lib.record import R, follow, ingest, keepers, must, sig, start, tap, until, up
from lib.small import compare, scanners, source

N, CHANGES = int(os.environ.get("PATTERNS", 30)), int(os.environ.get("CHANGES", 1))


def body():
    gap = "" if CONTROL else ".{0,24}"
    open("p.seine", "w").write(
        "use builtin\n"
        + "".join(
            f'rule p{i} {{ on stream r"(?i)cmd{i}={gap}(wget|curl)" from client port 80 {{ alert client }} }}\n'
            for i in range(N)
        )
    )
    up(3, workers=2, rules=T + "/p.seine")
    tap("east")
    ingest("east", "east")
    until(lambda: source("east"), 30, "east")
    follow()
    stop = threading.Event()
    t = scanners("east", 1, 0.1, stop)

    def worst():
        now = time.time()
        until(lambda: R["seen"] and when(R["seen"][-1][1]) > now + 1, 200, "alerts")
        seen, worst.n = R["seen"][worst.n :], len(R["seen"])
        return max(at - when(a) for at, a in seen)

    worst.n = 0
    worst()
    say(f"steady: {worst():.1f} s")
    changes = []
    for i in range(CHANGES):
        must("rules", "apply", "--set", f"port_scan.threshold={26 + i}")
        changes.append(round(worst(), 1))
    say(
        "after each change:",
        changes,
        "| elections of control:",
        sum(
            "leadership" in line and "control" in line and "leads=true" in line
            for k in keepers
            for line in open(k + ".log")
        ),
    )
    sig("KILL", *keepers)
    start(*keepers)
    restart = worst()
    say(f"after a restart of the keepers: {restart:.1f} s")
    stop.set()
    t.join()
    time.sleep(3)
    missing, _ = compare()
    return (
        max(changes) > 2 or restart > 15 or missing
    ) and f"alerts took {max(changes)} s with no fault, and {restart:.1f} s after a restart; {len(missing)} are missing"


main(body)
