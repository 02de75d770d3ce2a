#!/usr/bin/env python3
"""The cluster is healthy, so no frame needs the spool. A tap's ingress starts while the spool's file system takes no write, as in a snapshot.
It captures nothing until that is over, so a scan is missed. With `control` the file system is not frozen."""

import time

from lib.base import CONTROL, T, main, sh
from lib.live import await_sources, finish, ingest, scan, send, up
from lib.taps import tap


def body():
    disk = T + "/disk"
    make = f"truncate -s 256M {disk}.img; mkfs.ext4 -q {disk}.img; mkdir {disk}; mount -o loop {disk}.img {disk}"
    assert sh("sh", "-ec", make).returncode == 0
    up()
    tap("east")
    try:
        assert CONTROL or sh("fsfreeze", "-f", disk).returncode == 0
        east = ingest("east", "east", flags=["--spool-dir", disk])
        time.sleep(4)
        send("east", scan("10.1.0.1"))
        time.sleep(1)
    finally:
        sh("fsfreeze", "-u", disk)
    await_sources("east")
    missing, _, _ = finish()
    east.kill()
    east.wait()
    sh("umount", disk)
    return missing and f"{missing} is missing"


main(body)
