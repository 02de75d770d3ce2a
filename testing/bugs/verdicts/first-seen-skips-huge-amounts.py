#!/usr/bin/env python3
"""A counter whose sum passes 2^64 drops its oldest amounts, so `.first_seen` is too late, though a rule decides by it.

control: the amounts are 1."""

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, detect, ether, start, write
from lib.rules_scenes import named, sweep

cap = Cap(start() + "/tap.pcap")
rules = f"""
rule lasting {{
    table seen[addr]: counter within window
    on flow_started {{
        seen[client].add({1 if CONTROL else 2**63 - 1})
        if time - seen[client].first_seen >= 9s {{ alert client }}
    }}
}}"""
for nth, packet in enumerate(sweep(count=10)):
    cap.frame(nth, ether(packet))
alerts = named(detect("-r", cap.close(), "--rules", write("site.seine", rules)))
print(alerts)
verdict(not alerts)
