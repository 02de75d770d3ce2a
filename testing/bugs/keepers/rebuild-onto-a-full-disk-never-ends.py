#!/usr/bin/env python3
"""Three keepers. A fourth joins whose disk is full, and then a fifth with room. k3 dies for good. `keepers remove k3` must return once its replicas are
rebuilt (O10, O11, O13: "One full disk stops nothing"), and k5 has room for all of them. With `control` k4 has room too."""

import ctypes
import os
import time

from lib.base import CONTROL, main, say
from lib.record import alerts, cli, keeper, must, port, sh, sig, start, status, until, up

assert ctypes.CDLL(None).unshare(0x20000) == 0
sh("mount --make-rprivate /")  # Mounts of its own.


def join(k):
    must("grant", "keeper", k, "--out", f"c/access/{k}")
    keeper(k, f"--address 127.0.0.1:{port(k)}")
    until(lambda: any(x["name"] == k and x["up"] for x in status()["keepers"]), 20, k)


def body():
    up(3, workers=1, rules=None)
    must("ingest", "-r", "gen:rate=20k,seconds=10", "--wait")
    alerts()
    os.mkdir("disk")
    sh("mount -t tmpfs -o size=%s none disk; mkdir disk/k4; ln -s disk/k4 data-k4" % ("1g" if CONTROL else "1m"))
    try:
        join("k4")
        join("k5")
        time.sleep(3)
        sig("KILL", "k3")
        r = cli("keepers", "remove", "k3", t=int(os.environ.get("WAIT", 30)))
        s = status()
        say("remove:", r.returncode, r.stderr[-300:], s["problems"])
        say(
            {g["name"]: (g["members"], g["rebuilding"], g.get("caught_up")) for g in s["groups"]},
            {k["name"]: k["replicas"] for k in s["keepers"]},
        )
        if r.returncode == 0:
            return None
        sig("KILL", "k2")
        start("k2")
        time.sleep(8)
        say("after a restart of k2:", status().get("problems"), "alerts exits with", cli("alerts", t=5).returncode)
        return "k3's replicas are never rebuilt, though k5 is up and has room"
    finally:
        sh("umount -l disk")


main(body)
