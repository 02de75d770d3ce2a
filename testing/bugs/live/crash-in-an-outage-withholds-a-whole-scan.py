#!/usr/bin/env python3
"""docs/live-taps.md: what has waited for 0.7 s goes to the spool's disk, and only an event that a loss can explain is withheld.

In an outage a quiet tap sees a scan, and then watches for 4 s that nobody answers. Its ingress crashes, and a frame passes before the next starts.
The blind spot is dated from the scan and not from the crash, so the scan is withheld. With `control` a frame comes in each half second of the 4."""

import time

from lib.base import CONTROL, main, must, say
from lib.frames import udp
from lib.live import await_sources, finish, ingest, scan, send, up
from lib.local import cli
from lib.taps import tap

NOISE = [udp("10.99.0.1", "10.9.0.1", 40000, 7, b"x")]


def body():
    up("--shards", 16)
    tap("east")
    first = ingest("first", "east")
    await_sources("east")
    must(cli("down"))
    time.sleep(2)
    send("east", scan("10.1.0.1"))
    for _ in range(8):
        time.sleep(0.5)
        send("east", NOISE * CONTROL)
    first.kill()
    first.wait()
    send("east", NOISE)
    up()
    ingest("second", "east")
    await_sources("east")
    missing, _, _ = finish(2)
    say(missing)
    return missing and "the scan is not named, though all its frames were accepted"


main(body)
