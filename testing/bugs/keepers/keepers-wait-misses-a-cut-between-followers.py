#!/usr/bin/env python3
"""Three keepers. The link between k2 and k3 is cut; k1 leads all groups. `keepers wait` must return only when any one keeper may stop, and the status must
name what costs redundancy. If it returns, k1 is stopped as in the documented rolling restart. With `control` no link is cut."""

import time

from lib.base import CONTROL, main, say
from lib.record import R, cli, cut, follow, ingest, links, procs, sig, status, tap, until, up
from lib.small import scanners, source, verdict


def body():
    up(3, workers=1, rules=None, flags="--journals 1 --partitions 1")
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    scanners("east", 1, 0.1)
    until(lambda: {g["leader"] for g in status()["groups"]} == {"k1"}, 20, "k1 leads")
    CONTROL or cut(links("k2", ["k3"]))
    time.sleep(6)
    r = cli("keepers", "wait", t=10)
    say("wait:", r.returncode, r.stderr.strip(), verdict())
    if r.returncode:
        return None
    sig("TERM", "k1")
    procs["k1"].wait()
    time.sleep(2)
    n = len(R["seen"])
    time.sleep(15)
    say(len(R["seen"]) - n, "alerts in 15 s")
    return len(R["seen"]) == n and "`keepers wait` allowed a stop that ended all alerts"


main(body)
