#!/usr/bin/env python3
"""`domain_flood` has a threshold of 200, yet 300 unanswered names of ten random letters in 30 s raise nothing.

A label counts as random only if it has six consonants in a row.

control: the letters are all consonants."""

import random
import struct
from string import ascii_lowercase

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, detect, start
from lib.rules_scenes import CLIENT, SERVER, named

cap, chance = Cap(start() + "/tap.pcap"), random.Random(1)
for nth in range(300):
    label = "".join(chance.choices("bcdfghjklmnpqrstvwxz" if CONTROL else ascii_lowercase, k=10)).encode()
    query = struct.pack(">6HB", nth, 0x0100, 1, 0, 0, 0, len(label)) + label + b"\7example\3org\0\0\1\0\1"
    cap.udp(nth / 10, CLIENT, SERVER, 20000 + nth, 53, query)
alerts = named(detect("-r", cap.close()))
print(alerts)
verdict(("domain_flood", "example.org") not in alerts)
