#!/usr/bin/env python3
"""Under `--memory 330MiB` and a flood, one node after another pauses for 3 s while both tiers are reshaped.
A keeper's resident memory passes the limit. Argument: `control` leaves the pauses out."""

import time

from lib.base import CONTROL, D, S, main, must, say, spawn
from lib.core import cli, sig, up
from lib.local import N

SHAPES = [(3, 5), (7, 7), (2, 3), (6, 6), (7, 7)]


def peak_mib(node):
    return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{N[node]['pid']}/status") if "VmHWM" in line)


def body():
    up("--memory", "330MiB", "--workers", 2, "--worker-nodes", 2)
    trace = "gen:rate=50k,seconds=90,flood=100k,attacks=none"
    spawn("ingest", S, "ingest", "--dir", D, "-r", trace, "--pace", "realtime", "--shed")
    time.sleep(5)
    for node, (journals, partitions) in zip(sorted(N, reverse=True), SHAPES, strict=True):
        words = ("reshape", "--journals", journals, "--partitions", partitions)
        spawn("reshape", S, *words, "--dir", D)
        time.sleep(0.5)
        if not CONTROL:
            sig("STOP", node)
        time.sleep(3)
        sig("CONT", node)
        must(cli(*words))
        say(node, {n: peak_mib(n) for n in N if "keeper" in n})
    most = max(peak_mib(n) for n in N if "keeper" in n)
    return most > 330 and f"a keeper took {most} MiB of 330"


main(body)
