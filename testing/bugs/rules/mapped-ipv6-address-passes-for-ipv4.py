#!/usr/bin/env python3
"""An IPv6 sender that calls itself `::ffff:192.0.2.10` is taken for that IPv4 host, and hides behind its entry in an ignore list.

control: it calls itself `::fffe:192.0.2.10`."""

from lib.rig import CONTROL, Cap, addr, detect, ether, start, verdict
from lib.scenes import named, sweep

cap = Cap(start(cluster=False) + "/tap.pcap")
for nth, packet in enumerate(sweep(addr(f"::{'fffe' if CONTROL else 'ffff'}:192.0.2.10"), net="2001:db8::%x")):
    cap.frame(nth / 10, ether(packet))
alerts = named(detect("-r", cap.close(), "--set", "all.ignore_clients=192.0.2.10"))
print(alerts)
verdict(not alerts)
