#!/usr/bin/env python3
"""docs/input.md: a run with `--more` waits for room "unless another source of the same run is done: then the command fails".

One run with `--more --shed` reads a short file and a long one, whose 260 MB are more than its share of the keepers' disks (1 GiB each).
It keeps its last batches back until the short one goes on, which only the next run can bring about. So it never returns, and says that the cluster is down.
In `control` the disks have 16 GiB. With `waits` the run has no `--shed`."""

import gzip
import os
import sys

from lib.base import CONTROL, LIB, D, S, T, log, main, say, sh, spawn, until
from lib.clients import T0, pcap, source
from lib.core import cli, data, sig, tmpfs, up
from lib.frames import HEADER, records, udp
from lib.local import start

KEEPERS = [f"keeper-{i}" for i in (1, 2, 3)]


def body():
    with open(T + "/site.seine", "w") as rules:
        rules.write("use builtin\n" + open(LIB + "/pattern.seine").read())
    up("--workers", 2, "--memory", "64GiB", "--rules", T + "/site.seine")
    sig("KILL", *KEEPERS)
    for k in KEEPERS:
        os.rename(data(k), f"{T}/{k}")
        tmpfs(data(k), "16g" if CONTROL else "1g")
        sh("cp", "-a", f"{T}/{k}/.", data(k))
    start(*KEEPERS)
    assert cli("keepers", "wait").returncode == 0
    big = udp("10.1.0.1", "10.2.0.1", 5000, 7, bytes(8000))
    with gzip.open(T + "/east.gz", "wb", 1) as east:
        east.write(HEADER + records((T0 + i / 4000, big) for i in range(32000)))
    files = ["-r", f"east={T}/east.gz", "-r", "west=" + pcap("west", [(T0, big)])]
    flags = ["--more", "--pace", "realtime"] + ["--shed"] * ("waits" not in sys.argv)
    run = spawn("run", S, "ingest", "--dir", D, *files, *flags)
    has_returned = until(lambda: run.poll() is not None, 25, 0.2)
    say(f"exit {run.poll()}, {source('east')['accepted']} of 32000 accepted:", log("run"))
    return not has_returned and "17 s after the end of its files the run has not returned"


main(body)
