#!/usr/bin/env python3
"""The keepers' disks have 160 of 1,000 MiB free, and a file has a hot scanner. Its state spends that room, the file waits
for good, and the status says `keeping_up`. With `control` the disks have 160 MiB in all, and the file ends."""

import os

from lib.base import CONTROL, D, T, must, say, spawn
from lib.operator import S, init, keeper, main, ready, sh, status, tail, until, verdict, worker


def body():
    init()
    must(sh(S, "gen", "seconds=60,rate=10k,cut,scan=50k", "--merged", file := T + "/f.pcap"))
    for k in ("k1", "k2", "k3"):
        os.makedirs(disk := f"{T}/data/{k}")
        must(sh("mount", "-t", "tmpfs", "-o", f"size={160 if CONTROL else 1000}m", "none", disk))
        if not CONTROL:
            must(sh("fallocate", "-l", "840M", disk + "/other"))
        keeper(k)
    worker("w")
    ready()
    ingest = spawn("ingest", S, "ingest", "--dir", D, "-r", file, "--wait")
    for _ in range(2):
        if until(lambda: ingest.poll() is not None, 25):
            return say(tail("ingest", 1))
        say({key: status()[key] for key in ("packets", "alerts", "keeping_up")})
    return verdict()


main(body)
