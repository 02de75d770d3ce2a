#!/usr/bin/env python3
"""`snmp_guessing` misses 181 wrong communities at an agent that has never answered the client.

The client tries one, waits 2 s in vain, and sends 180 more from the same port within 0.4 s. The control leaves the first out.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import chatter, snmp
from lib.wire import Capture, udp

ENDS = ("192.0.2.66", 43000), ("198.51.100.161", 161)


def is_faulty(folder):
    capture = chatter(Capture(), 0, 400)
    if not IS_CONTROL:
        capture.add(1, udp(*ENDS, snmp("public", 0xA0, 999)))
    for nth in range(180):
        capture.add(3 + nth * 0.002, udp(*ENDS, snmp(f"wrong{nth}", 0xA0, nth)))
    return not all(both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
