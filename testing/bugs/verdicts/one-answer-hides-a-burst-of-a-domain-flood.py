#!/usr/bin/env python3
"""`domain_flood` misses 10,000 random names that get no answer, if each bot gets one good answer amid its burst.

Ten bots each send 1,000 names in half a second, twice, 70 s apart. In each burst one ordinary look-up of the bot is answered
by its resolver. In the control that look-up is left out.
"""

import struct

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, udp

RESOLVER = "198.51.100.53", 53


def ask(capture, at, client, name, is_answered):
    question = b"".join(bytes([len(it)]) + it.encode() for it in name.split(".")) + b"\0\0\1\0\1"
    capture.add(at, udp(client, RESOLVER, struct.pack("!6H", client[1], 0x0100, 1, 0, 0, 0) + question))
    if is_answered:
        record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\xcb\0\x71\1"
        capture.add(
            at + 0.002, udp(RESOLVER, client, struct.pack("!6H", client[1], 0x8180, 1, 1, 0, 0) + question + record)
        )


def is_faulty(folder):
    capture = Capture()
    for burst in range(2):
        for bot in range(10):
            start, address = burst * 70 + bot * 0.3, f"192.0.2.{bot + 1}"
            if not IS_CONTROL:
                ask(capture, start, (address, 19000 + burst), "www.example.org", True)
            for nth in range(1000):
                label = "".join(capture.random.choices("bcdfghjklmnpqrstvwxz", k=12))
                ask(capture, start + nth / 2000, (address, 20000 + burst * 1000 + nth), label + ".victim.com", False)
    ask(capture, 90, ("192.0.2.99", 19000), "www.example.org", True)
    return not all(
        any(it[0] == "domain_flood" for it in alerts) for alerts in both(capture.write(folder + "/tap.pcap"))
    )


main(is_faulty)
