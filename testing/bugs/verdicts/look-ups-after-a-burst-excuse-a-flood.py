#!/usr/bin/env python3
"""`domain_flood` forgets a burst of lost names if the bot makes some ordinary look-ups within the next second.

300 bots each send 20 random names, and none of the 6,000 is answered. Each then gets 9 good answers for another domain, though the manual
asks one for each name. With `unanswered` it gets no answer at all, and only repeats one ordinary query 41 times. In `control` that comes 1 s later.
"""

import struct
import sys

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, udp

RESOLVER = "198.51.100.53", 53


def ask(capture, at, client, name, is_answered):
    question = b"".join(bytes([len(it)]) + it.encode() for it in name.split(".")) + b"\0\0\1\0\1"
    capture.add(at, udp(client, RESOLVER, struct.pack("!6H", 1, 0x0100, 1, 0, 0, 0) + question))
    if is_answered:
        capture.add(at + 0.01, udp(RESOLVER, client, struct.pack("!6H", 1, 0x8180, 1, 0, 0, 0) + question))


def is_faulty(folder):
    capture, is_answered = Capture(), "unanswered" not in sys.argv
    for bot in range(300):
        start, address = bot / 10, f"10.0.{bot % 250}.{1 + bot // 250}"
        for nth in range(20):
            label = "".join(capture.random.choices("bcdfghjklmnpqrstvwxz", k=12))
            ask(capture, start + nth / 1000, (address, 2000 + nth), label + ".victim.com", False)
        for nth in range(9 if is_answered else 41):
            ask(capture, start + 0.3 + IS_CONTROL + nth / 1000, (address, 4000 + nth), "www.example.org", is_answered)
    found = both(capture.write(folder + "/tap.pcap"))
    return not all(any(it[0] == "domain_flood" for it in alerts) for alerts in found)


main(is_faulty)
