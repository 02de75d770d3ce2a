#!/usr/bin/env python3
"""One keeper's disk is full when the cluster is upgraded from $SEINE_0_4. That keeper exits, the other two wait for it, and all stops.

With `control` the disk is just as full, but the keepers restart on the same build ($SEINE)."""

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
    sh("sh", "-c", f"cat /dev/zero > {disk}/junk")
    must(cli("ingest", "-r", "s=" + scans_file("a", 1, 5, 1700000000), "--wait"))
    sh("sh", "-c", f"cat /dev/zero >> {disk}/junk")
    install(NEW)
    end(*KS, sig=signal.SIGTERM)
    [keeper(k) for k in KS]
    r = show(cli("ingest", "-r", "s=" + scans_file("b", 2, 5, 1700001000), "--wait", t=18))
    say("k1 exit", P["k1"].poll(), tail("k1", 1))
    if r.returncode:
        return "one full disk has stopped the cluster"


main(body, None if CONTROL else os.environ["SEINE_0_4"])
