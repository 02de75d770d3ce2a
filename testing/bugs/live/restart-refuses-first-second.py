#!/usr/bin/env python3
"""The only ingress is stopped with SIGTERM and started again at once, as `systemctl restart` does. The frames in between are missed,
as the manual says. But the new ingress captures from its start in a healthy cluster, and still most of its first second is refused
as `late`: the end of the last source has moved the cluster's time 1 s ahead of the clock. A scan in that second goes unnamed.
With `control` the new ingress starts 2 s later."""

import time

from lib.base import CONTROL, main
from lib.live import at, await_sources, finish, ingest, scans, source, traffic, up
from lib.taps import tap


def body():
    up()
    tap("east")
    old = ingest("ingest", "east")
    await_sources("east")
    traffic("east", every=0.1)
    at(3)
    old.terminate()
    old.wait()
    time.sleep(2 * CONTROL)
    ingest("ingest", "east")
    at(12)
    missing, extra, count = finish()
    blind_until = max(g["until_ns"] for g in source("east", finish.status)["blind_spans"]) / 1e9
    unnamed = [m for m in missing if m[0] == "address_scan" and scans[m[1].split()[0]][1] > blind_until + 0.15]
    refused = count["east"]["refused"]
    return [
        b
        for b in (
            refused and f"{refused} captured frames were refused",
            unnamed and f"{len(unnamed)} scans after the listed gap are not named",
        )
        if b
    ]


main(body)
