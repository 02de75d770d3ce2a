#!/usr/bin/env python3
"""docs/lost-frames.md: each loss is listed in `blind_spans`, with its count or none.

A tap's port is redirected into the captured interface with `tc mirred ingress`, which moves no counter of that interface.
The ingress is stopped and started again, and 20 hosts scan in between. With `control` it is `mirred egress` into its peer."""

import time

from lib import operator
from lib.base import CONTROL, must, say, sh
from lib.frames import scan
from lib.local import source, wait_for_taps
from lib.operator import verdict
from lib.taps import send, sent, tap, veth


def scans(net):
    for n in range(20):
        send("port", scan(f"10.{net}.0.{1 + n}"))
        time.sleep(0.1)


def body():
    operator.up("--keepers", 1, "--shards", 16)
    tap("port", witness=False), veth("east")
    must(sh("tc", "qdisc", "add", "dev", "port", "ingress"))
    into = "egress redirect dev easto" if CONTROL else "ingress redirect dev east"
    must(sh(*f"tc filter add dev port ingress u32 match u32 0 0 action mirred {into}".split()))
    operator.ingest("first"), wait_for_taps("east"), scans(1)
    operator.end("first", sig=15)
    scans(2)
    operator.ingest("second"), time.sleep(1), scans(3), time.sleep(4)
    east = source("east")
    lost = sent["port"] - east["accepted"]
    say({k: east[k] for k in ("accepted", "missed", "kernel_drops", "blind_spans")}, verdict())
    return lost and not east["blind_spans"] and f"{lost} frames are in no count and no gap"


operator.main(body)
