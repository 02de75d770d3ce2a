#!/usr/bin/env python3
"""With a standby on the same interface, deleting and making that interface anew loses frames that are in no count.

Each of four taps has a writer and a standby on one interface. Each interface is made anew every 3 s. Every frame that is sent must be
accepted or counted as `missed`, and no gap may be without a count. It is a race, so it goes on until the first loss, for up to 12 rounds.
`control` has no standby.
"""

import socket
import time

from lib.base import CONTROL, main, sh
from lib.live import await_sources, gaps, ingest, source, traffic, up
from lib.local import status
from lib.taps import counts, lock, tap, wires

TAPS = ["a1", "a2", "a3", "a4"]


def remake(n):
    with lock:
        time.sleep(0.01)
        sh("ip", "link", "del", n)
        sh("ip", "link", "add", "name", n, "type", "veth", "peer", "name", n + "o")
        [sh("ip", "link", "set", "dev", i, "arp", "off", "up") for i in (n, n + "o")]
        wires[n] = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        wires[n].bind((n + "o", 0))


def lost():
    """Holds the traffic until all counts stand still."""
    with lock:
        for _ in range(8):
            time.sleep(0.6)
            st = status()
            now = counts(st, TAPS)
            if not any(c["uncounted"] for c in now.values()):
                return {}
    return {n: (c, gaps(source(n, st))[-2:]) for n, c in now.items() if c["uncounted"]}


def body():
    up()
    tap(*TAPS, witness=False)
    ingest("writer", *TAPS)
    await_sources(*TAPS)
    if not CONTROL:
        ingest("standby", *TAPS, flags=["--standby"])
    traffic(*TAPS, every=1)
    time.sleep(3)
    for round in range(12):
        for n in TAPS:
            remake(n)
            time.sleep(0.3)
        time.sleep(2.5)
        if bad := lost():
            return f"in round {round + 1}: {bad}"
        time.sleep(1)


main(body)
