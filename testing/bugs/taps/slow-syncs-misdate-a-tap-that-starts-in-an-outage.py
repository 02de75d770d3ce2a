#!/usr/bin/env python3
"""A site starts after a power loss: first the ingress of two taps, then the keepers, whose syncs take 200 ms at first. All clocks are right.
The alerts must be the reference's, with its times. With `control` the syncs are not delayed."""

import os
import threading
import time

from lib.base import CONTROL, LIB, main, say
from lib.checker import key, when
from lib.record import alerts, detect, ingest, keepers, sh, sig, start, status, stop_dumps, tap, until, up
from lib.small import counts, scanners, source


def body():
    up(rules=None)
    tap("east", "west")
    sh(f"gcc -O2 -shared -fPIC -o disk.so {LIB}/faulty_disk.c -ldl; mkdir faults")
    sig("KILL", *keepers)
    ingest("both", "east", "-i west=west")
    time.sleep(2)
    stop = threading.Event()
    scanners("east", 1, every=0.1, stop=stop)
    scanners("west", 2, every=0.1, stop=stop)
    sh(f"echo {0 if CONTROL else 200} > faults/sync_ms")
    start(*keepers, env={**os.environ, "LD_PRELOAD": os.path.abspath("disk.so"), "FAULTS": os.path.abspath("faults")})
    until(lambda: source("east") and source("west"), 60, "the sources")
    sh("echo 0 > faults/sync_ms")
    time.sleep(3)
    stop.set()
    end = time.time() + 2
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, "the cluster to catch up")
    stop_dumps()
    want = {key(a)[:2]: when(a) for a in detect("-r", "east=east.pcap", "-r", "west=west.pcap")}
    got = {key(a)[:2]: when(a) for a in alerts()}
    missing = want.keys() - got.keys()
    early = [want[k] - got[k] for k in want.keys() & got.keys() if abs(got[k] - want[k]) > 0.1]
    say(
        f"reference {len(want)}, log {len(got)}, withheld {status()['withheld_events']};",
        counts("east"),
        counts("west"),
    )
    return (
        missing or early
    ) and f"{len(missing)} alerts are missing, and {len(early)} are up to {max(early, default=0):.2f} s early"


main(body)
