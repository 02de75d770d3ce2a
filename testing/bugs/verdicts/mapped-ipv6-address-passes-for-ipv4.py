#!/usr/bin/env python3
"""An IPv6 sender that calls itself `::ffff:192.0.2.10` is taken for that IPv4 host, and hides behind its entry in an ignore list.

control: it calls itself `::fffe:192.0.2.10`."""

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, addr, detect, ether, start
from lib.rules_scenes import named, sweep

cap = Cap(start() + "/tap.pcap")
for nth, packet in enumerate(sweep(addr(f"::{'fffe' if CONTROL else 'ffff'}:192.0.2.10"), net="2001:db8::%x")):
    cap.frame(nth / 10, ether(packet))
alerts = named(detect("-r", cap.close(), "--set", "all.ignore_clients=192.0.2.10"))
print(alerts)
verdict(not alerts)
