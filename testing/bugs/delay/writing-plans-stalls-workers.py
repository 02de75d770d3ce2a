#!/usr/bin/env python3
"""Two rules that compile, and 20,000 packets in 5 s, hold all alerts of a healthy cluster for a long time.

Rule `known` has 120 steps that each look in a table and return. Rule `signatures` tests 100 pairs of a length and a
port. Workers write new code for every pair of a length and a port that traffic shows, in the packet's path, and the
time for that grows with the cube of `known`'s length. The promise is 2 s. Release 0.3.0 keeps it.

control: the same rules and as many packets, all of one length and to one port."""

import random
import subprocess
import time

from lib import base
from lib import rules as rig
from lib.rules import addr

STEPS, SIGNATURES, PACKETS, SECONDS = 120, 100, 20_000, 5
tmp, draw = rig.start(), random.Random(1)
rules = rig.write(
    "site.seine",
    """rule known {
    table seen[addr, addr]: set<int> within window
    table hits[addr, addr]: counter within window
    on packet {
"""
    + "".join(
        f"        if seen[client, server].contains({nth}) {{ hits[client, server].add()  return }}\n"
        for nth in range(STEPS)
    )
    + """
        if hits[client, server].count >= 1000 { alert client }
    }
}
rule signatures { on packet {
"""
    + "".join(
        f"    if length == {100 + nth} and server_port == {1000 + nth} {{ alert client }}\n"
        for nth in range(SIGNATURES)
    )
    + "} }\n",
)
cap, client, server = rig.Cap(tmp + "/tap.pcap"), addr("198.51.100.7"), addr("10.0.0.1")
for nth in range(PACKETS):
    port, length = (0, 1) if base.CONTROL else (draw.randrange(SIGNATURES), draw.randrange(SIGNATURES))
    cap.udp(nth * SECONDS / PACKETS, client, server, 40000, 1000 + port, b"x" * (100 + length))
cap.udp(SECONDS, addr("198.51.100.8"), server, 40000, 1000, b"x" * 100)
path, cluster = cap.close(), rig.Cluster("--rules", rules)
began = time.time()
ingest = cluster.ingest("-r", path, "--wait", "--pace", "realtime", stderr=subprocess.DEVNULL)
try:
    ingest.wait(150)
except subprocess.TimeoutExpired:
    print("gave up")
delay = time.time() - began - SECONDS
named = [a["alert"]["metadata"]["subject"][0] for a in cluster.alerts()]
print(f"the last packet's alert {'came' if '198.51.100.8' in named else 'had not come'} after {delay:.1f} s")
base.verdict_of(delay > 5 or "198.51.100.8" not in named)
