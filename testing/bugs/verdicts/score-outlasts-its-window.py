#!/usr/bin/env python3
"""A score's points fade up to 1/64 of a window late, so a threshold fires that no window has reached.

A client misses 1 server at first, 23 more after 30 s, and 1 more after 60.4 s. No 60 s hold 25.

control: the last comes after 62 s."""

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, detect, ether, start
from lib.rules_scenes import named, sweep

cap = Cap(start() + "/tap.pcap")
for time, packet in zip([0, *[30] * 23, 62 if CONTROL else 60.4], sweep(count=25), strict=True):
    cap.frame(time, ether(packet))
alerts = named(detect("-r", cap.close()))
print(alerts)
verdict(alerts)
