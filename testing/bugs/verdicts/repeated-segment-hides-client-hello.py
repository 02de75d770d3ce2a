#!/usr/bin/env python3
"""A cluster misses a ClientHello that `seine detect` reads, on one tap that saw the whole connection.

The hello of 1,900 bytes takes four segments of 536. The second is lost before the tap, and is sent again
0.2 s later. The mirror shows the third twice, as a SPAN port does that copies both ingress and egress. Ingress takes
that copy for the missing bytes, forgets the direction, and ships nothing of the real ones.

control: the same, but no segment is shown twice."""

from lib import base
from lib import rules as rig
from lib.rules import ACK, PSH, addr
from lib.rules_scenes import hello

tmp = rig.start()
rules = rig.write(
    "site.seine", 'rule bad_name { on tls_hello { if name == "bad.example.org" { alert client, name } } }'
)
cap, server, data, mss = rig.Cap(tmp + "/tap.pcap"), addr("203.0.113.5"), hello(b"bad.example.org", 1820), 536
for nth in range(20):
    t, client = nth, addr(f"10.0.0.{nth + 1}")

    def segment(at, nth, t=t, client=client):
        cap.tcp(t + at, client, server, 40000, 443, PSH | ACK, 101 + nth * mss, 501, data[nth * mss :][:mss])

    cap.talk(t, client, server, 40000, 443, [], close=False)
    segment(0.010, 0)
    segment(0.011, 2)
    if not base.CONTROL:
        segment(0.01101, 2)
    segment(0.012, 3)
    cap.tcp(t + 0.02, server, client, 443, 40000, ACK, 501, 101 + mss)
    segment(0.2, 1)
    cap.tcp(t + 0.21, server, client, 443, 40000, ACK, 501, 101 + len(data))
path = cap.close()
cluster = rig.Cluster("--rules", rules)
assert cluster.run("ingest", "-r", path, "--wait").returncode == 0
got, expected = cluster.alerts(), rig.detect("--rules", rules, "-r", path)
assert len(expected) == 20
print(f"the reference raises {len(expected)} alerts, and the cluster {len(got)}")
base.verdict_of(rig.canon(got) != rig.canon(expected))
