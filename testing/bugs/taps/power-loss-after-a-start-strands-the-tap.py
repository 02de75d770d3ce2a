#!/usr/bin/env python3
"""The machine of a tap loses power 3 s after its ingress was reloaded: its ext4 is shut down without a flush, and the ingress killed. The next ingress
has the same spool folder, so it must take over, and scanners must be named again within 15 s. With `control` the disk is synced before the power goes."""

import fcntl
import os
import struct
import sys
import time

if not os.environ.get("IN_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "IN_OWN_MOUNTS": "1"})

from lib.base import CONTROL, main, say
from lib.record import alerts, ingest, procs, sh, sig, status, tap, until, up
from lib.small import counts, scan, scanners, send, source  # noqa: E402

SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run():
    up(rules=None)
    tap("east", witness=False)
    ingest("first", "east")
    until(lambda: source("east"), 20, "the source")
    scanners("east", 1)
    until(alerts, 20, "alerts")
    sh("sync -f spool-east")
    ingest("second", "east")
    assert procs["first"].wait(20) == 0
    time.sleep(2.5)
    CONTROL and sh("sync -f spool-east")
    folder = os.open("spool-east", os.O_RDONLY)
    fcntl.ioctl(folder, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(folder)
    sig("KILL", "second")
    sh("umount spool-east; mount -o loop disk spool-east")
    time.sleep(3)
    ingest("third", "east")
    time.sleep(3)
    send("east", scan("10.9.9.9"))
    is_named = until(lambda: alerts("--subject", "10.9.9.9"), 25)
    say(counts("east"), status().get("problems"))
    return not is_named and "28 s after the restart with the same folder, no frame is accepted and no scanner is named"


def body():
    sh("truncate -s 512M disk; mkfs.ext4 -q disk; mkdir spool-east; mount -o loop disk spool-east")
    try:
        return run()
    finally:
        sh("umount -l spool-east")


main(body)
