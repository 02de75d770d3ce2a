#!/usr/bin/env python3
"""The cluster is healthy, so no frame needs the spool. A tap's ingress starts while the spool's file system takes no write, as in a snapshot.
A scan in that time must be named.
  beside  another tap runs meanwhile, so time goes on.
  reload  it is the successor of a running ingress, and its ring overflows before the disk is back. No frame may be lost.
With `control` the file system is not frozen."""

import sys
import time

from lib.base import CONTROL, T, main, sh
from lib.live import await_sources, finish, ingest, scan, send, traffic, up
from lib.taps import tap


def body():
    disk = T + "/disk"
    make = f"truncate -s 256M {disk}.img; mkfs.ext4 -q {disk}.img; mkdir {disk}; mount -o loop {disk}.img {disk}"
    assert sh("sh", "-ec", make).returncode == 0
    up()
    tap("east")
    if "beside" in sys.argv:
        tap("west")
        ingest("west", "west")
        await_sources("west")
    if is_reload := "reload" in sys.argv:
        old = ingest("old", "east", flags=["--spool-dir", disk])
        await_sources("east")
        traffic("east", filler=100)
    try:
        assert CONTROL or sh("fsfreeze", "-f", disk).returncode == 0
        east = ingest("east", "east", flags=["--spool-dir", disk], ring="1MiB" if is_reload else "96MiB", races=True)
        time.sleep(4)
        send("east", scan("10.1.0.1"))
        time.sleep(1)
    finally:
        sh("fsfreeze", "-u", disk)
    await_sources("east")
    assert not is_reload or old.wait(20) == 0
    missing, _, count = finish()
    east.kill()
    east.wait()
    sh("umount", disk)
    lost = is_reload and count["east"]["sent"] - count["east"]["accepted"]
    return (missing or lost) and f"{missing} is missing, and the counts are {count}"


main(body)
