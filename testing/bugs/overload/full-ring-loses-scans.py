#!/usr/bin/env python3
"""An ingress is paused until its ring is full. The kernel drops a scan, which is never named.
With `control`, the ring is large enough."""

import signal

from lib.base import CONTROL, main
from lib.frames import udp
from lib.live import await_sources, finish, flood, ingest, scan, send, up
from lib.taps import tap


def body():
    up()
    tap("east")
    paused = ingest("east", "east", ring="96MiB" if CONTROL else "1MiB")
    await_sources("east")
    paused.send_signal(signal.SIGSTOP)
    flood("east", 50_000, 1)()
    # Each processor may have a part of the ring to itself.
    send("east", [udp("10.99.0.1", "10.9.0.1", 40000, 7)] * 20_000 + scan("10.1.0.1"))
    paused.send_signal(signal.SIGCONT)
    await_sources("east")
    missing, _, count = finish(2)
    return missing and count["east"]["kernel_drops"] and f"{missing} missing: {count['east']}"


main(body)
