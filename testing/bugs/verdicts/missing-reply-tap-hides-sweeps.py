#!/usr/bin/env python3
"""Requests pass east and answers west. While west's link is down, a ping sweep and a UDP scan on east go unnamed, though east
loses nothing. With `control`, the link stays up."""

import time

from lib.base import CONTROL, main
from lib.frames import frame, ping, udp
from lib.live import await_sources, finish, ingest, link, send, up
from lib.taps import tap


def body():
    up()
    tap("east", "west")
    ingest("both", "east", "west")
    await_sources("east", "west")
    for client in range(1, 6):
        pairs = [(f"10.2.0.{client}", f"10.201.0.{server}") for server in range(1, 31)]
        send("east", [frame(c, s, 41000, 22, 2) for c, s in pairs])
        send("west", [frame(s, c, 22, 41000, 18, 5, 2) for c, s in pairs])
        send("east", [frame(c, s, 41000, 22, 16, 2, 6) for c, s in pairs])
        time.sleep(0.3)
    if not CONTROL:
        link("west", "down")
    time.sleep(1)
    send("east", [ping("10.1.0.1", f"10.202.{i}.9", 8) for i in range(200)])
    send("east", [udp("10.1.0.2", "10.202.0.9", 40000, 1 + i) for i in range(200)])
    missing, _, _ = finish(4)
    return missing and f"{missing} missing"


main(body)
