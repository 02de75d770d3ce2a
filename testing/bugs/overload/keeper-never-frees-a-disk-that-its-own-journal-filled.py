#!/usr/bin/env python3
"""k1 has a disk of 200 MiB to itself, and k2 and k3 have 3 GiB. With no fault, a file fills k1's disk with journal. The next checkpoints trim
k2 and k3, and k1 must then free its dead journal too. That is a race, which `junk` takes out: k1 is down while the others trim, and
another file takes the last of its disk. `control` gives k1 3 GiB too."""

import shutil
import sys

from lib.base import CONTROL, T, main, say
from lib.record import cli, must, sh, sig, start, status, until, up

SIZES = dict(k1=3072 if CONTROL else 200, k2=3072, k3=3072)


def used():
    return {k: shutil.disk_usage("data-" + k).used >> 20 for k in SIZES}


def is_whole():
    return cli("keepers", "wait", t=15).returncode == 0


def has_trimmed():
    now = status()
    return now.get("trimmed_ns", 0) >= now.get("horizon_ns", 1)


def body():
    sh("mount -t tmpfs tmpfs /dev/shm")
    for k, size in SIZES.items():
        sh(f"mkdir data-{k}; mount -t tmpfs -o size={size}m tmpfs {T}/data-{k}")
    if "junk" in sys.argv:
        up(3, 2, "--tune checkpoint_after_ms=3600000", rules="")
        must("ingest", "-r", "a=gen:seed=4,rate=30k,seconds=60,taps=1,cut,read=50%", "--wait", t=200)
        must("keepers", "wait")
        sig("KILL", "k1")
        CONTROL or sh("! cat /dev/zero > data-k1/junk")
        must("reshape", "--tune", "checkpoint_after_ms=1000")
        until(has_trimmed, 120, "the others to trim")
        start("k1")
        return not until(lambda: used()["k1"] < 190, 30) and f"k1 keeps its journal; MiB used: {used()}"
    up(3, 2, rules="")
    must("ingest", "-r", "a=gen:seed=4,rate=30k,seconds=400,taps=1,cut,read=50%", "--wait", t=200)
    say("used after the file:", used())
    until(has_trimmed, 120, "the others to trim")
    if not is_whole():
        sig("KILL", "k1")
        start("k1")
    return not is_whole() and f"k1 never catches up; MiB used: {used()}; " + cli("status").stdout.split("\n\n")[0]


main(body)
