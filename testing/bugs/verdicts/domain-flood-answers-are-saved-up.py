#!/usr/bin/env python3
"""Good answers can be saved up for a later `domain_flood` (D1).

A client gets 4,000 names of its own domain answered. Seconds later it sends 900 random names to a victim, none of which is answered:
4.5 times the threshold. With `down`, it floods one domain, whose wildcard answers for 50 s until its servers fail; then
1,000 names are lost. `control` leaves out the answered names.

With `skew`, the opposite: 5,000 names are all answered, but the answers' tap has a clock that is 3 ms behind. After 12 lost names
under other domains, the domain is named. In `control` the clocks agree.

With `frame`, one socket asks a dead domain and a sound one by turns. The sound one is named. In `control` each has its own socket.
"""

import struct
import sys

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, udp


def ask(capture, at, port, domain, delay=None, back=None):
    ends = ("192.0.2.1", port), ("198.51.100.53", 53)
    name = "".join(capture.random.choices("bcdfghjklmnpqrstvwxz", k=10)) + "." + domain
    question = b"".join(bytes([len(it)]) + it.encode() for it in name.split(".")) + b"\0\0\1\0\1"
    capture.add(at, udp(*ends, struct.pack("!6H", 1, 0x0100, 1, 0, 0, 0) + question))
    if delay:
        record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\xcb\0\x71\1"
        (back or capture).add(
            at + delay, udp(*ends[::-1], struct.pack("!6H", 1, 0x8180, 1, 1, 0, 0) + question + record)
        )


def is_faulty(folder):
    capture = Capture()
    for at in range(0, 70, 5):
        capture.add(at, udp(("192.0.2.200", 1), ("192.0.2.201", 9), b"x"))
    if "skew" in sys.argv:
        back = Capture()
        for nth in range(12):
            ask(capture, 1 + nth / 10, 2000 + nth, f"dead{nth}.com")
        for nth in range(5000):
            ask(capture, 3 + nth / 100, 3000 + nth, "shop.com", 0.001 if IS_CONTROL else -0.002, back)
        east, west = capture.write(folder + "/east.pcap"), back.write(folder + "/west.pcap")
        from lib.base import S as SEINE
        from lib.field import parse, run

        alerts = parse(run(SEINE, "detect", "-r", east, "-r", west).stdout)
        print(alerts)
        return alerts
    if "frame" in sys.argv:
        for nth in range(1000):
            ask(capture, nth / 100, 5000, "shop.com", 0.005)
            ask(capture, nth / 100 + 0.001, 5000 + IS_CONTROL, "victim.com")
        return any([it[2] for it in alerts] != ["victim.com"] for alerts in both(capture.write(folder + "/tap.pcap")))
    if "down" in sys.argv:
        for nth in range(5000 * IS_CONTROL, 6000):
            ask(capture, nth / 100, 2000 + nth, "victim.com", 0.02 if 10 < nth < 5000 else None)
    else:
        for nth in range(0 if IS_CONTROL else 4000):
            ask(capture, nth / 10000, 2000 + nth, "own.com", 0.05)
        for nth in range(900):
            ask(capture, 3 + nth / 20, 10000 + nth, "victim.com")
    return not all(any(it[2] == "victim.com" for it in alerts) for alerts in both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
