#!/usr/bin/env python3
"""A ranged pool under steady traffic. The only tap's ingress is cut off for 25 s, and spools. The pool must not shrink in an outage.
With `control`, the keepers are paused for as long instead."""

import time

from lib.base import CONTROL, main, say
from lib.record import cut, ingest, keepers, links, sig, status, tap, until, up, wire
from lib.small import source


def body():
    up(workers=6, rules=None, flags="--workers 1..12 --tune worker_packets_per_s=1000")
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    wire(["east"], seconds=80, rate=8000)
    time.sleep(15)
    before, sizes = status()["workers_wanted"], []
    assert before >= 8, before
    if CONTROL:
        sig("STOP", *keepers)
        time.sleep(25)
        sig("CONT", *keepers)

        def cure():
            return 0
    else:
        cure = cut(links("east"))
        time.sleep(25)
    s = status()
    sizes.append(s["workers_wanted"])
    say("at the outage's end:", s["workers"], "workers;", [p["kind"] for p in s["named_problems"]])
    cure()
    for _ in range(8):
        time.sleep(0.5)
        sizes.append(status()["workers_wanted"])
    say("wanted", before, "before, and then", sizes)
    return min(sizes) < 0.8 * before and f"the pool shrank from {before} to {min(sizes)} workers in the outage"


main(body)
