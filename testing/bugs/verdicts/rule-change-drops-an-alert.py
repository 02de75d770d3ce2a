#!/usr/bin/env python3
"""A sweep that both the old and the new rules name goes unnamed if `rules apply` comes in its middle.

It has 40 misses in 10 s. After 20, the window of `address_scan` goes from 60 s to 120 s, which empties the rule's tables.

control: the threshold goes from 25 to 30."""

import os

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, Cluster, detect, ether, start
from lib.rules_scenes import CLIENT, SERVER, across_changes, sweep

tmp, change = start(), ["--set", "address_scan.threshold=30" if CONTROL else "address_scan.window=120s"]
os.mkdir(tmp + "/tap")
before, after = Cap(tmp + "/tap/a.pcap"), Cap(tmp + "/tap/b.pcap")
for nth, packet in enumerate(sweep(count=40)):
    (before if nth < 20 else after).frame(nth / 10 + (0 if nth < 20 else 6), ether(packet))
before.udp(4, CLIENT, SERVER, 40000, 9)
got, _ = across_changes(Cluster(), [before, after], [change])
assert detect("-r", tmp + "/tap") and detect("-r", tmp + "/tap", *change)
print(got)
verdict(not got)
