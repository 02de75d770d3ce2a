#!/usr/bin/env python3
"""A tap with `--spool 4MiB` has run, so its saved rules are right. The keepers pause, and the ingress is restarted (new one first). The outage's frames
fit the spool, but whole copies take a quarter of it, so frames are refused. With `control` the ingress is not restarted."""

import os
import time

from lib.base import CONTROL, main
from lib.frames import udp
from lib.live import await_sources, ingest, keepers, send, up
from lib.local import sig, status
from lib.taps import counts, tap

FRAMES = int(os.environ.get("FRAMES", 450000))


def body():
    up()
    tap("east", witness=False)
    first = ingest("first", "east", flags=["--spool", "4MiB"])
    await_sources("east")
    sig("STOP", *keepers())
    time.sleep(1)
    if not CONTROL:
        ingest("second", "east", flags=["--spool", "4MiB"])
        time.sleep(1)
        first.terminate()
        first.wait()
    time.sleep(3)
    for _ in range(FRAMES // 500):
        send("east", [udp("10.1.0.1", "10.2.0.1", 40000, 7, b"x" * 300)] * 500)
        time.sleep(0.02)
    time.sleep(1)
    sig("CONT", *keepers())
    await_sources("east")
    time.sleep(2)
    c = counts(status(), ["east"])["east"]
    print(c)
    return c["refused"] and f"{c['refused']} frames were refused"


main(body)
