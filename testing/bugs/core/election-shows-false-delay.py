#!/usr/bin/env python3
"""A paced file has run for 20 s when the leading keeper is killed. Alerts stay under 2 s late, but the status then gives the
whole time since the file began as their delay. Argument: `control` kills a follower instead."""

import datetime
import time

from lib.base import CONTROL, D, S, main, say, spawn
from lib.core import leader, sig, status, up
from lib.local import N, follow, seen


def body():
    up("--workers", 2)
    follow()
    begin = int(time.time()) + 1
    spawn(
        "ingest",
        S,
        "ingest",
        "--dir",
        D,
        "-r",
        f"gen:rate=10k,seconds=40,start={begin}",
        "--pace",
        "realtime",
        "--pace-from",
        f"{begin}={begin}",
    )
    time.sleep(20)
    lead = leader("control")
    shown, until = [], time.time() + 6
    sig("KILL", next(k for k in N if k != lead) if CONTROL else lead)
    while time.time() < until:
        st = status()
        shown.append((st.get("delay_ms") or 0, st.get("problems")))
        time.sleep(0.05)
    real = max(at - datetime.datetime.strptime(a["timestamp"], "%Y-%m-%dT%H:%M:%S.%f%z").timestamp() for at, a in seen)
    say(f"the latest of {len(seen)} alerts took {real:.2f} s; the status said", max(shown))
    return max(shown)[0] / 1000 > real + 3 and f"the status gave a delay of {max(shown)[0]} ms"


main(body)
