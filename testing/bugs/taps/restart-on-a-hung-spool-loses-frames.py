#!/usr/bin/env python3
"""docs/live-taps.md: to restart with no frame lost, start the new process first. If its disk hangs, "frames wait in the ring until the disk is back".

The only tap's new ingress starts while the spool's file system takes no write, and the old one is then stopped. That cannot see its successor, and
ends the source. The timers then pass the frames in the successor's ring. With `control` the file system is not frozen."""

import time

from lib.base import CONTROL, T, main, must, sh
from lib.live import await_sources, finish, ingest, traffic, up
from lib.taps import tap


def body():
    disk = T + "/disk"
    make = f"truncate -s 256M {disk}.img; mkfs.ext4 -q {disk}.img; mkdir {disk}; mount -o loop {disk}.img {disk}"
    must(sh("sh", "-ec", make))
    up("--shards", 16)
    tap("east")
    old = ingest("old", "east", flags=["--spool-dir", disk])
    await_sources("east")
    traffic("east")
    try:
        CONTROL or must(sh("fsfreeze", "-f", disk))
        ingest("new", "east", flags=["--spool-dir", disk], races=True)
        time.sleep(3)
        old.terminate()
        time.sleep(6)
    finally:
        sh("fsfreeze", "-u", disk)
    await_sources("east")
    missing, _, count = finish()
    return (missing or count["east"]["refused"]) and f"{missing} is missing, and the counts are {count}"


main(body)
