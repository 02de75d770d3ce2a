#!/usr/bin/env python3
"""A private host that sweeps public servers through an SRv6 VPN is not named. Its edge router is, as if it were a DS-Lite home.

The packets have a segment routing header, which DS-Lite's have not. With `options`, destination options follow it.

control: the host has a public address."""

import struct
import sys

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, addr, detect, ether, ip, start
from lib.rules_scenes import named, sweep

ROUTING, DESTINATION, IPV4, SEGMENT_ROUTING = 43, 60, 4, 4
cap, host = Cap(start() + "/tap.pcap"), "198.51.100.7" if CONTROL else "10.1.2.3"
edge, segment = addr("2001:db8:1::1"), addr("2001:db8:2::100")
header = struct.pack(">6BH", IPV4, 2, SEGMENT_ROUTING, 0, 0, 0, 0) + segment
if "options" in sys.argv:
    header = bytes([DESTINATION]) + header[1:] + bytes([IPV4, 0, 1, 4, 0, 0, 0, 0])
for nth, packet in enumerate(sweep(addr(host))):
    cap.frame(nth / 10, ether(ip(edge, segment, ROUTING, header + packet)))
alerts = named(detect("-r", cap.close()))
print(alerts)
verdict(("address_scan", f"{host} 23") not in alerts)
