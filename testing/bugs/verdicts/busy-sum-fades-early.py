#!/usr/bin/env python3
"""A busy counter's amounts fade up to 1/128 of a window early, so it misses a threshold that the window has reached.

One packet comes every 10 ms for two minutes, and one more 5 ms before the last. Only then do 60 s hold 6,001.

control: the counter is a set of the packets' times."""

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, detect, start, write
from lib.rules_scenes import CLIENT, SERVER, named

cap = Cap(start() + "/tap.pcap")
rules = f"""
rule busy {{
    table seen[addr]: {"set<time>" if CONTROL else "counter"} within window
    on packet {{ seen[client].add({"time" if CONTROL else 1})  if seen[client].count >= 6001 {{ alert client }} }}
}}"""
for time in [*(nth / 100 for nth in range(12000)), 119.985]:
    cap.udp(time, CLIENT, SERVER, 40000, 9)
alerts = named(detect("-r", cap.close(), "--rules", write("site.seine", rules)))
print(alerts)
verdict(not alerts)
