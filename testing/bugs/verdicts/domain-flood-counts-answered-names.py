#!/usr/bin/env python3
"""`domain_flood` counts names that were answered as unanswered, so 12 lost queries name a domain whose threshold is 200.

A client looks up 800 made-up ids in 8 bursts, and each gets an address in 50 ms. Then 12 queries get no answer, and the next ones
do. The control loses none.

With `slow`, one ordinary lookup is followed by 300 ids that all get an address in 0.7 s, or in the control in 0.3 s.
"""

import struct
import sys
from string import ascii_lowercase

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import chatter
from lib.wire import Capture, udp

RESOLVER, CONSONANTS = ("198.51.100.53", 53), "bcdfghjklmnpqrstvwxz"


def ask(capture, at, client, name, delay=None, code=0):
    ends = (client, 20000 + len(capture.packets)), RESOLVER
    question = b"".join(bytes([len(it)]) + it.encode() for it in name.split(".")) + b"\0\0\1\0\1"
    capture.add(at, udp(*ends, struct.pack("!6H", 1, 0x0100, 1, 0, 0, 0) + question))
    if delay:
        record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\xcb\0\x71\1" * (code == 0)
        head = struct.pack("!6H", 1, 0x8180 | code, 1, code == 0, 0, 0)
        capture.add(at + delay, udp(*ends[::-1], head + question + record))


def label(capture, letters=CONSONANTS):
    return "".join(capture.random.choices(letters, k=10))


def is_faulty(folder):
    capture, client = chatter(Capture(), 0, 60, "192.0.2.200"), "192.0.2.1"
    if "slow" in sys.argv:
        ask(capture, 1, client, "www.example.org", 0.01)
        for nth in range(300):
            ask(capture, 1.35 + nth * 0.0001, client, label(capture) + ".example.com", 0.3 if IS_CONTROL else 0.7)
    else:
        for nth in range(800):
            at = 1 + nth // 100 * 5 + nth % 100 * 0.0001
            ask(capture, at, client, label(capture, ascii_lowercase) + ".example.com", 0.05)
        for nth in range(12):
            ask(capture, 42 + nth * 0.1, client, label(capture) + ".example.com", 0.05 if IS_CONTROL else None)
            ask(capture, 45 + nth * 0.1, client, label(capture, ascii_lowercase) + ".example.com", 0.05)
    return any(both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
