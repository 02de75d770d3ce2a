#!/usr/bin/env python3
"""A monitor logs in to PostgreSQL under TLS every 5 s with the right password, and says goodbye. It is still blocked.

As postgres-health-check-is-blocked.py, but the client's own close_notify, which libpq always sends, follows the server's.
The control's comes before the server's.
"""

import struct

from lib.base import CONTROL, main, must, say
from lib.clients import T0, pcap
from lib.frames import frame
from lib.local import cli, up
from lib.user_rig import blocked


def record(length, kind=23, start=b""):
    return struct.pack(">BHH", kind, 0x303, length - 5) + start.ljust(length - 5, b"\x9d")


def hello(length, kind):
    return record(length, 22, bytes([kind, 0]) + struct.pack(">HH", length - 9, 0x303))


TURNS = [
    (True, struct.pack(">II", 8, 80877103)),
    (False, b"S"),
    (True, hello(292, 1)),
    (False, hello(160, 2) + record(1188)),
]
TURNS += [(True, record(74))]
TURNS += [(i % 2 == 0, record(length)) for i, length in enumerate([82, 65, 103, 115, 203, 488])]
TURNS += [(True, record(27))] + [(CONTROL, record(24)), (not CONTROL, record(24))]


def check(t, port):
    steps = [(True, 2, b""), (False, 18, b""), (True, 16, b""), *[(it, 24, data) for it, data in TURNS]]
    seq, out = {True: 1000, False: 5000}, []
    for i, (is_client, flags, data) in enumerate(steps + [(False, 17, b""), (True, 17, b""), (False, 16, b"")]):
        ends = ("203.0.113.7", "100.64.0.9", port, 5432) if is_client else ("100.64.0.9", "203.0.113.7", 5432, port)
        out.append((t + i / 1000, frame(*ends, flags, seq[is_client], seq[not is_client] if i else 0, data)))
        seq[is_client] += len(data) + (flags & 3 != 0)
    return out


def body():
    up("--network", "servers=100.64.0.0/10")
    must(cli("ingest", "-r", pcap("a.pcap", [f for i in range(40) for f in check(T0 + 5 * i, 30000 + i)]), "--wait"))
    say(cli("alerts", "--table").stdout)
    return (listed := blocked()) and f"{listed} is on the block list, and was never refused"


main(body)
