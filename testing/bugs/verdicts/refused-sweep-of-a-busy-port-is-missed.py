#!/usr/bin/env python3
"""A sweep of 30,000 hosts on UDP port 443 is not named, though each host says by ICMP that the port is closed.

Such ports are not watched, because a client that is seen one way looks the same. Here both ways are seen.

control: port 444."""

import struct

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, addr, csum, detect, ether, ip, start, udp
from lib.rules_scenes import SCANNER, named

PORT_UNREACHABLE = b"\3\3"
cap = Cap(start() + "/tap.pcap")
for nth in range(30000):
    server = addr(f"10.0.{nth // 250}.{nth % 250 + 1}")
    probe = ip(SCANNER, server, 17, udp(SCANNER, server, 40000, 444 if CONTROL else 443))
    refusal = PORT_UNREACHABLE + struct.pack(">HI", csum(PORT_UNREACHABLE + probe), 0) + probe
    cap.frame(nth / 1000, ether(probe)), cap.frame(nth / 1000 + 0.01, ether(ip(server, SCANNER, 1, refusal)))
alerts = named(detect("-r", cap.close()))
print(alerts)
verdict(not alerts)
