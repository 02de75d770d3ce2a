#!/usr/bin/env python3
"""docs/live-taps.md: "a tap that has ended on SIGTERM is not waited for", and a start on a hung disk holds alerts only "until the disk is back".

A tap's new ingress starts while its spool's disk hangs, and the old one is stopped. When the disk is back, the new one exits with 1, since one of its
interfaces is misspelt. Nobody ends the source, and the other tap's alerts stop until a seal. With `control` the disk does not hang."""

import time

from lib.base import CONTROL, T, main, must, sh, until
from lib.live import await_sources, delays, ingest, now, problems, traffic, up
from lib.local import follow
from lib.taps import tap


def body():
    disk = T + "/disk"
    make = f"truncate -s 256M {disk}.img; mkfs.ext4 -q {disk}.img; mkdir {disk}; mount -o loop {disk}.img {disk}"
    must(sh("sh", "-ec", make))
    up("--shards", 16)
    tap("east", "west", witness=False)
    old = ingest("old", "east", flags=["--spool-dir", disk])
    ingest("west", "west")
    await_sources("east", "west")
    follow()
    traffic("west")
    try:
        CONTROL or must(sh("fsfreeze", "-f", disk))
        new = ingest("new", "east", "wset", flags=["--spool-dir", disk], races=True)
        time.sleep(1)
        old.terminate()
        time.sleep(8)
    finally:
        sh("fsfreeze", "-u", disk)
    assert (old.wait(20), new.wait(20)) == (0, 1)
    back = now()
    if not until(lambda: any(at > back for at, _ in delays()), 16, 0.2):
        return f"no alert in the 16 s since the disk came back: {problems()}"


main(body)
