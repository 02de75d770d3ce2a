#!/usr/bin/env python3
"""A DS-Lite home sweeps a port, each try from another private address. It is to be named by its IPv6 address. But it puts an empty routing
header, which is not segment routing's and which its receiver skips, before each packet, and nobody is named.

control: there is no routing header."""

import struct

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import SYN, Cap, addr, detect, ether, ip, start, tcp
from lib.rules_scenes import named

ROUTING, IPV4 = 43, 4
cap, home, carrier = Cap(start() + "/tap.pcap"), addr("2001:db8:1::1"), addr("2001:db8:2::100")
for nth in range(200):
    host, target = addr(f"10.{nth}.0.2"), addr(f"198.51.100.{nth + 1}")
    packet = ip(host, target, 6, tcp(host, target, 40000, 23, SYN))
    routed = ip(home, carrier, ROUTING, struct.pack(">4BI", IPV4, 0, 0, 0, 0) + packet)
    cap.frame(nth / 10, ether(ip(home, carrier, IPV4, packet) if CONTROL else routed))
alerts = named(detect("-r", cap.close()))
print(alerts)
verdict(("address_scan", "2001:db8:1::1 23") not in alerts)
