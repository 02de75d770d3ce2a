#!/usr/bin/env python3
"""Keepers that joined after the copy, and hold control by now, take over the restored keepers if they start a few seconds before them.

k1 to k3 are copied. k4 to k6 join and take their place. All stop, and the copies are put back. k4 to k6 start and then k1 to k3, a second apart and all within 6 s; the manual allows 10 s.
The two sides must be kept apart, and the restored folders must keep their data: with k4 to k6 stopped, k1 to k3 must show the alerts of the copy.
With `control` k1 to k3 start first."""

import os
import shutil
import signal
import time

from lib.base import CONTROL, D, T, must, say
from lib.local import parse
from lib.operator import alerts, cli, end, init, keeper, main, ready, scans_file, sh, status, until, verdict, worker

K, LATER = ["k1", "k2", "k3"], ["k4", "k5", "k6"]


def body():
    init(3, "--journals", 1, "--partitions", 1)
    [must(cli("grant", "keeper", k, "--out", f"{D}/access/{k}")) for k in LATER]
    [keeper(k) for k in K]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "tap=" + scans_file("a", 1, 20, 1.7e9), "--wait"))
    before = alerts()
    end(*K, sig=signal.SIGTERM)
    must(sh("cp", "-a", T + "/data", T + "/copy"))
    [keeper(k) for k in K + LATER]
    assert until(lambda: len(status().get("keepers", [])) == 6)
    [must(cli("keepers", "remove", k)) for k in K]
    must(cli("keepers", "wait"))
    end(*K, *LATER, sig=signal.SIGTERM)
    for k in K:
        shutil.rmtree(f"{T}/data/{k}")
        must(sh("cp", "-a", f"{T}/copy/{k}", f"{T}/data/{k}"))
    for side in (K, LATER) if CONTROL else (LATER, K):
        for k in side:
            keeper(k)
            time.sleep(1)
        time.sleep(1)
    time.sleep(3)
    say(verdict(), {k: sorted(os.listdir(f"{T}/data/{k}")) for k in K})
    end(*LATER)
    now = parse(cli("alerts", t=10).stdout)
    return now != before and f"the restored keepers show {len(now)} of the copy's {len(before)} alerts"


main(body)
