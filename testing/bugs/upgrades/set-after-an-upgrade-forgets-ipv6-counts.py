#!/usr/bin/env python3
"""A cluster is upgraded from 0.4.0. Later, 40 IPv6 and 40 IPv4 scanners are halfway through their sweeps when
`rules apply --set` changes another rule's threshold. It prints no `emptied`, yet the IPv6 scanners are never named.
With `control` the cluster is made by the new build."""

import os
import socket
import struct

from lib.base import CONTROL, T, must, say
from lib.frames import frame, pcap
from lib.local import meta, parse
from lib.operator import NEW, alerts, cli, install, main, sh, show, up

T0 = 1790000000


def probes(n, i):
    ends = (socket.inet_pton(socket.AF_INET6, it) for it in (f"2001:{n + 1:x}::7", f"2a00:{n + 1:x}:{i + 1:x}::9"))
    four = frame(f"10.1.{n}.1", f"10.200.{i}.{n + 1}", 40000, 23, 2)
    return four, four[:12] + b"\x86\xdd" + struct.pack(">IHBB", 6 << 28, 20, 6, 64) + b"".join(ends) + four[34:]


def named(found):
    return {it["src_ip"] for it in found if meta(it, "rule") == "address_scan"}


def half(start, hosts):
    timed = [(start + i * 0.05 + n * 1e-3, f) for i in hosts for n in range(40) for f in probes(n, i)]
    return timed + [(start + 9, frame("10.9.9.9", "10.9.9.8", 1, 2, 16))]


def body():
    a, b = half(T0, range(15)), half(T0 + 10, range(15, 30))
    wanted = named(parse(must(sh(NEW, "detect", "-r", pcap(T + "/whole.pcap", a + b))).stdout))
    assert len(wanted) == 80
    up("--shards", 16)
    install(NEW)
    must(cli("upgrade"))
    must(cli("ingest", "-r", "s=" + pcap(T + "/a.pcap", a), "--wait"))
    said = show(must(cli("rules", "apply", "--set", "dns_tunnel.threshold=60"))).stdout
    must(cli("ingest", "-r", "s=" + pcap(T + "/b.pcap", b), "--wait"))
    lost = wanted - named(alerts())
    say("not named:", sorted(lost)[:3])
    return lost and "emptied  address_scan" not in said and f"{len(lost)} of 80 scanners are never named"


main(body, NEW if CONTROL else os.environ["SEINE_0_4"])
