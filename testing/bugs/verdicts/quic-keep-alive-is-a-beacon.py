#!/usr/bin/env python3
"""A subscriber keeps one QUIC connection open, with a keep-alive every 90 s. It is named for 12 calls, and has made one.

The rule says that one open connection stays unnamed. The control's keep-alive comes every 25 s.
"""

from lib.base import CONTROL, main, must
from lib.clients import T0, pcap, saved
from lib.frames import udp
from lib.local import cli, meta, up


def body():
    up("--network", "subscribers=100.64.0.0/10")
    frames = []
    for i in range(20):
        t, short_header = T0 + i * (25 if CONTROL else 90), b"\x41one-conn" + bytes([i]) * 20
        frames += [(t, udp("100.64.0.9", "203.0.113.7", 50000, 443, short_header))]
        frames += [(t + 0.02, udp("203.0.113.7", "100.64.0.9", 443, 50000, short_header))]
    must(cli("ingest", "-r", pcap("a.pcap", frames), "--wait"))
    return [meta(a, "summary") for a in saved()]


main(body)
