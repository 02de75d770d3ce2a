#!/usr/bin/env python3
"""The keeper that leads the alert log is cut from all nodes, and a client reads the whole log from its API. For a moment the keeper
still thinks that it leads, and ends the page at its own end of the log, before alerts that `alerts --follow` has already printed.
A short page is promised to mean the end of the log. With `control` there is no cut."""

import time

from lib.base import CONTROL, main
from lib.frames import pcap
from lib.record import R, cut, follow, get, leader, links, must, run, until, up
from lib.small import scan


def body():
    up(rules=None, flags="--tune batch_ms=50")
    scans = [(1.7e9 + i / 20, f) for i in range(800) for f in scan(f"10.1.{i % 250}.{1 + i // 250}")]
    run("east", f"ingest --dir c/access/ingress -r {pcap('east.pcap', scans)} --pace realtime")
    follow()
    until(lambda: R["seen"], 20, "an alert")
    for _ in range(4):
        keeper = leader("alert")
        cure, end = cut([] if CONTROL else links(keeper)), time.time() + 2
        while time.time() < end:
            had = len(R["seen"])
            code, _, page = get(keeper, "/api/alerts?limit=10000", t=0.3)
            if code == 200 and len(page.splitlines()) < had:
                return f"{keeper} ended the log at {len(page.splitlines())} alerts, when {had} had been printed"
            time.sleep(0.02)
        cure()
        must("keepers", "wait")
        time.sleep(3)


main(body)
