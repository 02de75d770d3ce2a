#!/usr/bin/env python3
"""One stale community makes `snmp_guessing` name a poller whose 24 others are answered within 8 ms.

It asks with the stale one, waits 2 s for it, and then asks for all other contexts at once. The control leaves the stale one out.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import snmp
from lib.wire import Capture, udp

CLIENT, AGENT = "192.0.2.61", ("198.51.100.161", 161)


def is_faulty(folder):
    capture = Capture()
    if not IS_CONTROL:
        capture.add(0, udp((CLIENT, 42000), AGENT, snmp("stale", 0xA0, 99)))
    for nth in range(24):
        capture.add(2 + nth * 0.0002, udp((CLIENT, 43000 + nth), AGENT, snmp(f"vdom{nth}", 0xA0, nth)))
        capture.add(2.008 + nth * 0.0002, udp(AGENT, (CLIENT, 43000 + nth), snmp(f"vdom{nth}", 0xA2, nth)))
    return any(both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
