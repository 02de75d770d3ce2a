#!/usr/bin/env python3
"""A plain file with 400,000 open flows, and keepers' disks of 160 MiB. Frames are refused for lack of disk while
the disks are half empty. With `control` the disks have 512 MiB."""

import os
import shutil
import time

from lib.base import CONTROL, D, T, must, say, spawn
from lib.operator import S, alerts, init, keeper, main, ready, sh, tail, worker

MIB = 512 if CONTROL else 160


def body():
    init()
    must(sh(S, "gen", "seconds=40,rate=100k,cut,flows=400k", "--merged", file := T + "/f.pcap"))
    for k in ("k1", "k2", "k3"):
        os.makedirs(disk := f"{T}/data/{k}")
        must(sh("mount", "-t", "tmpfs", "-o", f"size={MIB}m", "none", disk))
        keeper(k)
    worker("w")
    ready()
    ingest, most, end = spawn("ingest", S, "ingest", "--dir", D, "-r", file, "--wait"), 0, time.time() + 90
    while ingest.poll() is None and time.time() < end:
        most = max(most, shutil.disk_usage(disk).used >> 20)
        time.sleep(0.02)
    say(tail("ingest", 2), f"; a disk held at most {most} of {MIB} MiB")
    saved, wanted = len(alerts()), len(sh(S, "detect", "-r", file).stdout.splitlines())
    return (ingest.poll() != 0 or saved != wanted) and f"{saved} of {wanted} alerts"


main(body)
