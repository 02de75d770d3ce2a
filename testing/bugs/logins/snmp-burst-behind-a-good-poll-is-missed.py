#!/usr/bin/env python3
"""`snmp_guessing` misses 190 unanswered communities at an agent that the client has polled for minutes, and goes on polling.

The client polls with a good community every 20 s from one port. After 5 minutes it sends the guesses from that port within 0.4 s.
In the control they take 2 s.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import snmp
from lib.wire import Capture, udp

ENDS = ("192.0.2.66", 43000), ("198.51.100.161", 161)


def is_faulty(folder):
    capture = Capture()
    for nth in range(40):
        capture.add(nth * 20, udp(*ENDS, snmp("public", 0xA0, nth)))
        capture.add(nth * 20 + 0.01, udp(*ENDS[::-1], snmp("public", 0xA2, nth)))
    for nth in range(190):
        capture.add(305 + nth * (0.01 if IS_CONTROL else 0.002), udp(*ENDS, snmp(f"guess{nth}", 0xA0, 100 + nth)))
    return not all(both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
