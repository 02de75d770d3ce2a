#!/usr/bin/env python3
"""Half of the frames come twice, 25 ms apart, as a repeated ACK does. The tap's only ingress is killed ten times. Every frame must be accepted once.

`socket`: the interface has an address, so it is read through a packet socket.
`control`: no ingress is killed."""

import struct
import sys
import threading
import time

from lib.base import CONTROL, main, must, sh, stop, until
from lib.live import await_sources, ingest, source, up
from lib.taps import send, sent, tap
from lib.wire import ethernet, udp

APART_MS = 25


def frame(number):
    return ethernet(udp(("10.0.0.1", 4000), ("10.0.0.2", 7), struct.pack(">q", number) + bytes(10)))


def traffic():
    number, began = 0, time.time()
    while not stop.is_set():
        send("east", [frame(number)] + [frame(number - APART_MS)] * (number >= APART_MS and number % 2 == 0))
        number += 1
        time.sleep(max(0, began + number / 1000 - time.time()))


def body():
    up()
    tap("east", witness=False)
    "socket" in sys.argv and must(sh("ip", "address", "add", "192.0.2.1/32", "dev", "east"))
    ingress = ingest("ingress-0", "east", ring="96MiB")
    await_sources("east")
    sender = threading.Thread(target=traffic, daemon=True)
    sender.start()
    for nth in range(1, 11):
        time.sleep(1.5 + 0.037 * nth)
        if not CONTROL:
            ingress.kill()
            ingress.wait()
            ingress = ingest(f"ingress-{nth}", "east", ring="96MiB")
    stop.set()
    sender.join()
    ended = time.time()
    assert until(lambda: source("east").get("promised_ns", 0) > (ended + 1) * 1e9, 60, 0.2)
    accepted = source("east")["accepted"]
    return accepted != sent["east"] and f"{accepted} of {sent['east']} frames are accepted"


main(body)
