#!/usr/bin/env python3
"""200 misses in 900 s do not raise `slow_scan` if the first stays alone for a minute.

control: it stays alone for 30 s."""

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, detect, ether, start
from lib.rules_scenes import named, sweep

cap = Cap(start() + "/tap.pcap")
for nth, packet in enumerate(sweep(count=200)):
    cap.frame(nth and (26 if CONTROL else 62) + nth * 4, ether(packet))
alerts = named(detect("-r", cap.close()))
print(alerts)
verdict(not alerts)
