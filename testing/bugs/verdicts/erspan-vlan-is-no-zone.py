#!/usr/bin/env python3
"""With `--zones vlan`, customers whose VLAN id is in the ERSPAN header share their counts, and an honest address is named.

ERSPAN II has a VLAN field, and En=2 says that the frame's 802.1Q tag was taken off into it. Two customers, in VLANs 10 and 20, both use
10.1.0.1, and each misses 15 hosts; the threshold is 25. `control` mirrors the same frames with their tags kept (En=3).
"""

import struct

from lib.base import CONTROL, main
from lib.clients import T0, ingest, pcap, saved, scan, up


def erspan(n, vlan, inner):
    if CONTROL:
        inner = inner[:12] + struct.pack(">HH", 0x8100, vlan) + inner[12:]
    gre = struct.pack(">HHIHHI", 0x1000, 0x88BE, n, 1 << 12 | vlan, (3 if CONTROL else 2) << 11 | 1, 0) + inner
    return (
        b"\2" * 6
        + b"\4" * 6
        + b"\x08\0"
        + struct.pack(">BBHHHBBH", 0x45, 0, 20 + len(gre), 0, 0, 64, 47, 0)
        + bytes([192, 0, 2, 1, 192, 0, 2, 2])
        + gre
    )


def body():
    up("--zones", "vlan")
    frames = [(t, erspan(n, 10 + 10 * (n % 2), f)) for n, (t, f) in enumerate(scan(T0, 0))]
    frames += [(t, erspan(30 + n, 10, f)) for n, (t, f) in enumerate(scan(T0 + 1, 1))]  # a real scanner, in one VLAN
    ingest("-r", pcap("a.pcap", frames), "--wait", quiet=True)
    named = {a["src_ip"]: a["alert"]["metadata"].get("zone") for a in saved()}
    print(named)
    assert "10.1.0.2" in named
    return "10.1.0.1" in named and "two customers' misses were added up"


main(body)
