#!/usr/bin/env python3
"""A worker node that gets SIGTERM just after it has joined keeps one shard, under `"settled":true`, until it gives up after 30 s.

With `control` it runs for 3 s first."""

import random
import signal
import time

from lib.base import CONTROL, P
from lib.operator import ingest, init, keeper, main, ready, status, traffic, until, worker
from lib.taps import tap


def body():
    init(3)
    [keeper(k) for k in ("k1", "k2", "k3")]
    worker("w1")
    ready()
    tap("east")
    ingest("in")
    time.sleep(2)
    traffic()
    for i in range(8 if CONTROL else 60):
        worker("w2")
        time.sleep(3 if CONTROL else random.uniform(0.25, 0.7))
        P["w2"].send_signal(signal.SIGTERM)
        if not until(lambda: P["w2"].poll() is not None, 8):
            s = status()
            return f"try {i + 1}: settled {s['settled']}, moving {s['moving_shards']}, " + str(
                [(n["name"], n["workers"], n["draining"], len(n["shards"])) for n in s["worker_nodes"]]
            )


main(body)
