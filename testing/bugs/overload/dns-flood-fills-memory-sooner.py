#!/usr/bin/env python3
"""A million unanswered random names in 20 s, each from another port, fill a worker node of 512 MiB, which 720b750 and 0.4.0 survive.

In `control` they come from one port.
"""

import json
import random
import struct

from lib.base import CONTROL, D, T, main, sh
from lib.clients import T0, ingest
from lib.frames import HEADER
from lib.local import N, cli

LETTERS = bytes(b"bcdfghjklmnpqrst"[n % 16] for n in range(256))


def body():
    with open(T + "/tap.pcap", "wb") as file:
        file.write(HEADER)
        for n in range(1_000_000):
            query = (
                struct.pack("!6HB", 1, 0x100, 1, 0, 0, 0, 10)
                + random.randbytes(10).translate(LETTERS)
                + b"\6victim\3com\0\0\1\0\1"
            )
            ip = struct.pack(
                "!BBHHHBBHII", 0x45, 0, 28 + len(query), 0, 0, 60, 17, 0, 0x0A000001 + n // 50000, 0xC6336435
            )
            frame = (
                b"\2" * 12
                + b"\x08\0"
                + ip
                + struct.pack("!4H", 1024 + n % 50000 * (not CONTROL), 53, 8 + len(query), 0)
                + query
            )
            file.write(struct.pack("<4I", T0 + n // 50000, n % 50000 * 20, len(frame), len(frame)) + frame)
    sh("ip", "link", "set", "lo", "up")
    assert cli("up", "--workers", 2, "--worker-nodes", 1, "--memory", "512MiB").returncode == 0
    N.update({node["name"]: node for node in json.load(open(D + "/nodes.json"))})
    return "no_memory" in ingest("-r", T + "/tap.pcap", "--wait").stderr and "frames are refused"


main(body)
