#!/usr/bin/env python3
"""`domain_flood` misses 1,500 random names that 30 bots send within 3 s, and that all get SERVFAIL.

Each bot sends 50 in a quarter of a second, and all but the last have looked up an ordinary name 9 s before. So their contacts are not
reported again, and their names wait for a verdict that never comes. In the control the bots have looked up nothing before.

With `decoy`, one client sends 1,000 unanswered names in half a second, and then one random name under another domain. Only that
domain is judged. The control leaves that name out.
"""

import struct
import sys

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
    capture = chatter(Capture(), 0, 90, "192.0.2.200")
    if "decoy" in sys.argv:
        for nth in range(1000):
            ask(capture, 10 + nth * 0.0005, "192.0.2.1", label(capture) + ".example.com")
        if not IS_CONTROL:
            ask(capture, 10.6, "192.0.2.1", label(capture) + ".example.net", 0.01)
    else:
        for bot in range(30):
            client = f"192.0.2.{bot + 1}"
            if not IS_CONTROL and bot < 29:
                ask(capture, 1 + bot * 0.1, client, "www.example.org", 0.01)
            for nth in range(50):
                ask(capture, 10 + bot * 0.1 + nth * 0.005, client, label(capture) + ".example.com", 0.02, 2)
    return not all(both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
