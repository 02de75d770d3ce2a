#!/usr/bin/env python3
"""200 misses in 900 s do not raise `slow_scan` if the first stays alone for a minute.

control: it stays alone for 30 s."""

from lib.rig import CONTROL, Cap, detect, ether, start, verdict
from lib.scenes import named, sweep

cap = Cap(start(cluster=False) + "/tap.pcap")
for nth, packet in enumerate(sweep(count=200)):
    cap.frame(nth and (26 if CONTROL else 62) + nth * 4, ether(packet))
alerts = named(detect("-r", cap.close()))
print(alerts)
verdict(not alerts)
