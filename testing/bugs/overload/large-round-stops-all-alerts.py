#!/usr/bin/env python3
"""One long download and a few rules that count packets stop every alert of a cluster, for good.

The cluster has the default shape, the built-in rules, and five ordinary rules that count packets by
client, server, network and port. A capture holds one IPv6 transfer of 2 million packets (2.8 GB in 20 s, cut to
96 bytes) and an address scan. A new worker runs all that it has fetched as one round. That round's updates
are over 256 MiB, the largest message, so its report is dropped at every try. A restart does the same again.

control: the same rules and transfer, paced, so that the rounds stay short."""

import struct
import subprocess

from lib import base
from lib import rules as rig
from lib.rules import ACK, SYN, T0, addr

PACKETS, PER_SECOND = 2_000_000, 100_000
KEYS = dict(
    client=("addr", "client"),
    server=("addr", "server"),
    client_net=("prefix", "client.prefix(16, 32)"),
    server_net=("prefix", "server.prefix(16, 48)"),
    port=("int", "server_port"),
)
tmp = rig.start()
rules = rig.write(
    "site.seine",
    "use builtin\n"
    + "".join(
        f"""
rule packets_by_{name} {{
    table packets[{kind}]: counter within window
    on packet {{
        packets[{key}].add()
        if packets[{key}].count >= 1_500_000 {{ alert {key} }}
    }}
}}"""
        for name, (kind, key) in KEYS.items()
    ),
)

a, b, scanner = addr("2001:db8:1::5"), addr("2001:db8:2::9"), addr("198.51.100.7")
frame = rig.ether(rig.ip(b, a, 6, rig.tcp(b, a, 443, 40000, ACK, 1, 1, b"\xee" * 1400)))
with open(tmp + "/tap.pcap", "wb", 1 << 20) as f:
    f.write(struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 96, 1))
    for nth in range(PACKETS):
        second, us = T0 + nth // PER_SECOND, nth % PER_SECOND * 10**6 // PER_SECOND
        f.write(struct.pack("<IIII", second, us, 96, len(frame)) + frame[:96])
        if nth % 10_000 == 0:
            target = struct.pack(">I", 0x0A000001 + nth // 10_000)
            syn = rig.ether(rig.ip(scanner, target, 6, rig.tcp(scanner, target, 50000, 23, SYN)))
            f.write(struct.pack("<IIII", second, us, len(syn), len(syn)) + syn)
expected = rig.canon(rig.detect("--rules", rules, "-r", tmp + "/tap.pcap"))
assert len(expected) > len(KEYS)

cluster = rig.Cluster("--rules", rules)
ingest = cluster.ingest(
    "-r", tmp + "/tap.pcap", "--wait", *(["--pace", "realtime"] if base.CONTROL else []), stderr=subprocess.DEVNULL
)


def has_ended(seconds):
    try:
        return ingest.wait(seconds) == 0
    except subprocess.TimeoutExpired:
        return False


if not has_ended(60):
    print("after 60 s:", cluster.run("status").stdout.split("\n\n")[0])
    cluster.run("down")
    cluster.run("up")
    print("after `seine down` and `seine up`, and 30 s more: ingest has", "ended" if has_ended(30) else "not ended")
got = rig.canon(cluster.alerts())
print(f"the reference raises {len(expected)} alerts, and the cluster {len(got)}")
base.verdict_of(got != expected)
