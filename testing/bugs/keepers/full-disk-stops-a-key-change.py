#!/usr/bin/env python3
"""k1 has been given a new storage key beside its old one, as docs/security.md says, and its disk is full. All keepers restart, as at an upgrade
or after a power cut. k1's replicas cannot be rewritten and never open, and the other two wait for them. With `control` k1 gets no new key."""

import glob
import os
import shutil
import time

from lib.base import CONTROL, D, T, must, say
from lib.operator import S, cli, end, init, keeper, main, ready, scans_file, sh, show, tail, worker

KS = ("k1", "k2", "k3")


def body():
    disk = T + "/data/k1"
    os.makedirs(disk)
    must(sh("mount", "-t", "tmpfs", "-o", "size=64M", "x", disk))
    init(3)
    [keeper(k) for k in KS]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "s=" + scans_file("a", 1, 5, 1700000000), "--wait"))
    sh("sh", "-c", f"cat /dev/zero > {disk}/junk")
    time.sleep(1.1)
    must(sh(S, "init", "--dir", T + "/new", "--keeper", "k1=127.0.0.1:7400"))
    for new_key in [] if CONTROL else glob.glob(T + "/new/access/k1/storage*"):
        shutil.copy(new_key, D + "/access/k1")
    say(sorted(os.listdir(D + "/access/k1")))
    end(*KS)
    [keeper(k) for k in KS]
    r = show(cli("ingest", "-r", "s=" + scans_file("b", 2, 5, 1700001000), "--wait", t=15))
    say(tail("k1", 1))
    return r.returncode and "one full disk has stopped the cluster"


main(body)
