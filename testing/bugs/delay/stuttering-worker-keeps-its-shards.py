#!/usr/bin/env python3
"""One of two worker nodes runs for 2 ms in every 0.6 s, and pulls little at a time. It is not found to be a straggler, so it keeps
its shards and alerts stay late beside an idle node. With `control`, it runs freely."""

import time

from lib.base import CONTROL, main, stop
from lib.live import await_sources, delays, ingest, now, traffic, up, workers
from lib.local import follow, sig, status
from lib.taps import tap


def body():
    up("--worker-nodes", 2, "--tune", "pull_bytes=300")
    tap("east", witness=False)
    ingest("east", "east")
    await_sources("east")
    follow()
    name = workers()[0]

    def shards():
        return sum(len(node["shards"]) for node in status()["worker_nodes"] if node["name"] == name)

    before = shards()
    traffic("east")
    while now() < 9:
        if not CONTROL:
            sig("STOP", name)
        time.sleep(0.6)
        sig("CONT", name)
        time.sleep(0.002)
    after = shards()
    stop.set()
    time.sleep(3)
    latest = max(delay for sent_at, delay in delays() if sent_at > 5)
    print(f"it had {before} shards and has {after}; alerts after 5 s took up to {latest} s")
    return after >= before and latest > 2 and "it keeps its shards, and alerts stay late"


main(body)
