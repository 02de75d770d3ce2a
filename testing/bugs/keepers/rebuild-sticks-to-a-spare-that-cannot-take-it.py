#!/usr/bin/env python3
"""Replicas that are placed on a keeper that others cannot reach (wrong --address, closed port) are never placed again, and no problem names it.

k4 is added with a port that is closed, k5 is sound. k3 dies, and `keepers remove k3` must return, since k5 can take all. With `full` k4's
disk is full instead. With `control` k4 is sound."""

import os
import sys
import time

from lib.base import CONTROL, D, P, T, must, say
from lib.operator import cli, end, init, keeper, main, ready, sh, show, status, until, verdict, worker


def body():
    init(3)
    [keeper(k) for k in ("k1", "k2", "k3")]
    worker("w1")
    ready()
    flags = []
    if "full" in sys.argv and not CONTROL:
        os.makedirs(T + "/data/k4")
        must(sh("mount", "-t", "tmpfs", "-o", "size=1M", "x", T + "/data/k4"))
    elif not CONTROL:
        flags = ["--listen", "127.0.0.4:7401"]
    end("k3")
    time.sleep(3)
    for k in ("k4", "k5"):
        must(cli("grant", "keeper", k, "--out", f"{D}/access/{k}"))
    keeper("k4", *flags)
    keeper("k5")
    assert until(lambda: len(status().get("keepers", [])) == 5 or P["k4"].poll() is not None, 10)
    if "full" in sys.argv and not CONTROL:
        sh("sh", "-c", f"cat /dev/zero > {T}/data/k4/junk")
    r = show(cli("keepers", "remove", "k3", t=int(os.environ.get("WAIT", 30))))
    say(verdict())
    say([(g["name"], g["members"], g["caught_up"]) for g in status()["groups"]])
    if r.returncode:
        return "`keepers remove` does not return, and groups stay on two replicas beside a sound spare"


main(body)
