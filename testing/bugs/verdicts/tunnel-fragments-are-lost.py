#!/usr/bin/env python3
"""A sweep inside VXLAN goes unnamed if the two outer fragments of each packet pass different taps.

With `flood` they pass one tap, 2 s apart, and 40 MB of another host's lone fragments come between them. docs/flows.md says
that traffic elsewhere never changes what a flow yields.

control: one tap, and no flood."""

import struct
import sys

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, detect, ether, ip, start
from lib.rules_scenes import CLIENT, COLLECTOR, MIRROR, SERVER, named, sweep, vxlan

MORE_FRAGMENTS = 0x2000
tmp, is_flooded = start(), "flood" in sys.argv
first, second = Cap(tmp + "/a.pcap"), Cap(tmp + "/b.pcap")
for nth, datagram in enumerate(map(vxlan, sweep())):
    first.frame(nth / 1000, ether(ip(MIRROR, COLLECTOR, 17, datagram[:56], ident=nth, frag=MORE_FRAGMENTS)))
    rest = ether(ip(MIRROR, COLLECTOR, 17, datagram[56:], ident=nth, frag=56 // 8))
    (first if CONTROL or is_flooded else second).frame(2 + nth / 1000, rest)
lone = struct.pack(">4H", 50000, 50001, 3000, 0) + bytes(1392)
for nth in range(30000 if is_flooded and not CONTROL else 0):
    first.frame(0.5 + nth / 30000, ether(ip(CLIENT, SERVER, 17, lone, ident=nth, frag=MORE_FRAGMENTS)))
alerts = named(detect("-r", first.close(), "-r", second.close()))
print(alerts)
verdict(("address_scan", "198.51.100.7 23") not in alerts)
