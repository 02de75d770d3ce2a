#!/usr/bin/env python3
"""A receipt lists only the last 64 versions of the rules. After 70 changes, `seine detect --receipt` differs from the cluster.

The first version names a client at its first packet, and no later one does.

control: 3 changes."""

import os

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, Cluster, detect, start, write
from lib.rules_scenes import CLIENT, SERVER, across_changes, named

tmp, count = start(), 3 if CONTROL else 70
os.mkdir(tmp + "/tap")
caps = [Cap(f"{tmp}/tap/{nth}.pcap") for nth in range(count + 1)]
for nth, cap in enumerate(caps):
    cap.udp(nth, CLIENT, SERVER, 40000, 9), cap.udp(nth + 0.5, CLIENT, SERVER, 40000, 9)
rules = write(
    "site.seine", "rule watched { param number = 9  on packet { if server_port == number { alert client } } }"
)
changes = [["--set", f"watched.number={100 + nth}"] for nth in range(count)]
got, receipt = across_changes(Cluster("--rules", rules, "--tune", "checkpoint_after_ms=1000"), caps, changes)
expected = named(detect("-r", f"tap={tmp}/tap", "--receipt", receipt))
assert got
print(f"the reference raises {expected}, and the cluster {got}")
verdict(got != expected)
