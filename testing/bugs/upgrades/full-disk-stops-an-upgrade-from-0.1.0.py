#!/usr/bin/env python3
"""One keeper's disk is full when the cluster is upgraded from $SEINE_0_1. That keeper starts, but its replicas cannot be
rewritten under its key and never open. The other two wait for their answers, and all stops.

With `control` the disk has room."""

import os
import signal

from lib.base import CONTROL, P, T, must, say
from lib.operator import NEW, cli, end, init, install, keeper, main, ready, scans_file, sh, show, tail, worker

KS = ("k1", "k2", "k3")


def body():
    disk = T + "/data/k1"
    os.makedirs(disk)
    must(sh("mount", "-t", "tmpfs", "-o", "size=64M", "x", disk))
    init(3)
    [keeper(k) for k in KS]
    worker("w1")
    ready()
    CONTROL or sh("sh", "-c", f"cat /dev/zero > {disk}/junk")
    must(cli("ingest", "-r", "s=" + scans_file("a", 1, 5, 1700000000), "--wait"))
    CONTROL or sh("sh", "-c", f"cat /dev/zero >> {disk}/junk")
    install(NEW)
    end(*KS, sig=signal.SIGTERM)
    end("w1")
    [keeper(k) for k in KS]
    worker("w1")
    r = show(cli("ingest", "-r", "s=" + scans_file("b", 2, 5, 1700001000), "--wait", t=18))
    say("k1 exit", P["k1"].poll(), tail("k1", 1))
    if r.returncode:
        return "one full disk has stopped the cluster"


main(body, os.environ["SEINE_0_1"])
