#!/usr/bin/env python3
"""A param whose default is another param does not follow `--set`, though it follows the same value in the rule's text.

control: the text has the value."""

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, detect, ether, start, write
from lib.rules_scenes import named, sweep

cap = Cap(start() + "/tap.pcap")
rules = f"""
rule misses {{
    param threshold = {10 if CONTROL else 50}
    param limit = threshold
    table seen[addr]: counter within window
    on attempt_failed {{ seen[client].add()  if seen[client].count >= limit {{ alert client }} }}
}}"""
for nth, packet in enumerate(sweep(count=20)):
    cap.frame(nth / 10, ether(packet))
alerts = named(detect("-r", cap.close(), "--rules", write("site.seine", rules), "--set", "misses.threshold=10"))
print(alerts)
verdict(not alerts)
