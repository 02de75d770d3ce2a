#!/usr/bin/env python3
"""A ClientHello from client port 80 is under way while `rules apply` drops the rules on logins. The cluster misses its name, which
`seine detect --receipt` finds.

control: it comes from port 40000."""

import os

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import ACK, PSH, Cap, Cluster, detect, start, write
from lib.rules_scenes import CLIENT, ON_FAILURE, ON_HELLO, SERVER, across_changes, hello, named

tmp, port, data = start(), 40000 if CONTROL else 80, hello(b"bad.example.org", 1800)
os.mkdir(tmp + "/tap")
before, between, after = caps = [Cap(f"{tmp}/tap/{name}.pcap") for name in "abc"]
before.talk(0, CLIENT, SERVER, port, 443, [(True, data[:1400])], close=False)
between.udp(1, CLIENT, SERVER, 40000, 9), between.udp(3, CLIENT, SERVER, 40000, 9)
after.tcp(4, CLIENT, SERVER, port, 443, PSH | ACK, 101 + 1400, 501, data[1400:])
cluster, change = (
    Cluster("--rules", write("old.seine", ON_HELLO + ON_FAILURE)),
    ["--rules", write("new.seine", ON_HELLO)],
)
got, receipt = across_changes(cluster, caps, [change, None])
expected = named(detect("-r", f"tap={tmp}/tap", "--receipt", receipt))
assert expected
print(f"the reference raises {expected}, and the cluster {got}")
verdict(got != expected)
