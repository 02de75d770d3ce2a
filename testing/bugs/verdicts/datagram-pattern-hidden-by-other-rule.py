#!/usr/bin/env python3
"""A `datagram` pattern does not match if the sender's port is one that another rule's pattern names.

docs/rules.md and docs/protocols.md: a pattern matches in a UDP datagram, and "its server is the end whose port the rule
names". Rule `ssdp` names port 1900, and an unrelated rule names port 53. A client that sends from port 53
is not seen by `ssdp`, in `seine detect` and in a cluster. So a choice of source port hides any such payload.

control: the same traffic, without the unrelated rule."""

from lib import base
from lib import rules as rig
from lib.rules import addr

tmp = rig.start()
text = 'rule ssdp { on datagram r"M-SEARCH" from client port 1900 { alert client } }\n'
if not base.CONTROL:
    text += 'rule chaos { on datagram r"(?i)version.bind" from client port 53 { alert client } }\n'
rules, cap = rig.write("site.seine", text), rig.Cap(tmp + "/tap.pcap")
for nth, port in enumerate([40000, 53]):
    cap.udp(nth, addr(f"10.0.0.{nth + 1}"), addr("203.0.113.5"), port, 1900, b"M-SEARCH * HTTP/1.1\r\n\r\n")
path, cluster = cap.close(), rig.Cluster("--rules", rules)
assert cluster.run("ingest", "-r", path, "--wait").returncode == 0
named = [
    sorted(a["alert"]["metadata"]["subject"][0] for a in alerts)
    for alerts in (rig.detect("--rules", rules, "-r", path), cluster.alerts())
]
print(f"expected 10.0.0.1 and 10.0.0.2; the reference names {named[0]}, and the cluster {named[1]}")
base.verdict_of(named != [["10.0.0.1", "10.0.0.2"]] * 2)
