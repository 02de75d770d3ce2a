#!/usr/bin/env python3
"""One good answer excuses any number of queries for its name, so a `domain_flood` hides behind a repeated name.

A bot sends 3,000 new random names in 30 s, and none is answered. After each it asks 4 times for one more name, which is answered twice a second.
So 60 of 15,000 queries get a good answer. In `control` that name is never answered.

With `lossy`, the opposite: 250 honest clients ask a wildcard domain for random names, and 88% are answered at once. In `control` all are.
"""

import struct
import sys

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, udp


def made_up(capture):
    return "".join(capture.random.choices("bcdfghjklmnpqrstvwxz", k=10)) + ".victim.com"


def ask(capture, at, client, name, is_answered):
    ends = client, ("198.51.100.53", 53)
    question = b"".join(bytes([len(it)]) + it.encode() for it in name.split(".")) + b"\0\0\1\0\1"
    capture.add(at, udp(*ends, struct.pack("!6H", 1, 0x0100, 1, 0, 0, 0) + question))
    if is_answered:
        record = struct.pack("!3HIH4B", 0xC00C, 1, 1, 60, 4, 203, 0, 113, 7)
        capture.add(at + 0.01, udp(*ends[::-1], struct.pack("!6H", 1, 0x8180, 1, 1, 0, 0) + question + record))


def is_faulty(folder):
    capture, is_lossy = Capture(), "lossy" in sys.argv
    if is_lossy:
        for nth in range(60000):
            is_answered = IS_CONTROL or capture.random.random() >= 0.12
            ask(capture, nth / 1000, (f"10.0.{nth % 250}.1", 2000 + nth), made_up(capture), is_answered)
    else:
        cover = made_up(capture)
        for nth in range(3000):
            client = "192.0.2.1", 2000 + nth
            ask(capture, nth / 100, client, made_up(capture), False)
            for again in range(1, 5):
                ask(capture, nth / 100 + again / 1000, client, cover, again == 1 and nth % 50 == 0 and not IS_CONTROL)
    found = both(capture.write(folder + "/tap.pcap"))
    return any(any(it[0] == "domain_flood" for it in alerts) == is_lossy for alerts in found)


main(is_faulty)
