#!/usr/bin/env python3
"""One host reads text over NFS at 100 Mbit/s, from its usual port below 1024. That is 130,000 frames, which by `--spool`'s help take 1.3 MB.
The spool has 32 MiB, and the keeper is paused for 9 s. Frames are refused, and scans with them.

upload: the text goes from port 40000 to 9000. high: it is a download from port 50000. control: it is a download from 2049 to 40000."""

import random
import sys
import time

from lib.base import CONTROL, D, S, log, main, spawn
from lib.clients import T0, pcap, saved, scan, up
from lib.frames import frame
from lib.local import N, meta, sig

UPLOAD, HIGH = "upload" in sys.argv, "high" in sys.argv
PORTS = (40000, 2049) if CONTROL else (40000, 9000) if UPLOAD else (40000, 50000) if HIGH else (800, 2049)
SEGMENTS_PER_S, SECONDS = 8600, 12


def transfer():
    draw, seq = random.Random(1).getrandbits, [100, 500]
    text = b"".join(b"%d,customer %d,%d.50,shipped\n" % (draw(30), draw(20), draw(9)) for _ in range(200_000))
    steps = [(0, 2, b""), (1, 18, b""), (0, 16, b"")]
    for n in range(SEGMENTS_PER_S * SECONDS):
        at = n * 1448 % (len(text) - 1448)
        steps += [(1 - UPLOAD, 16, text[at : at + 1448])] + [(int(UPLOAD), 16, b"")] * (n % 4 == 3)
    for n, (who, flags, data) in enumerate(steps):
        ends = ("10.9.9.9", "10.0.0.5", *PORTS[::-1]) if who else ("10.0.0.5", "10.9.9.9", *PORTS)
        yield T0 + SECONDS * n / len(steps), frame(*ends, flags, seq[who], seq[1 - who] if n else 0, data)
        seq[who] += len(data) + (flags & 3 != 0)


def body():
    path = pcap("a.pcap", sorted([*transfer(), *(it for n in range(10) for it in scan(T0 + 0.5 + n, n))]))
    up("--keepers", 1)
    ingest = spawn(
        "ingest", S, "ingest", "--dir", D, "-r", path, "--pace", "realtime", "--shed", "--spool", "32MiB", "--wait"
    )
    keepers = [name for name in N if "keeper" in name]
    time.sleep(2), sig("STOP", *keepers), time.sleep(9), sig("CONT", *keepers)
    code = ingest.wait(90)
    named = sum(meta(alert, "rule") == "address_scan" for alert in saved())
    return (code or named < 10) and f"{named} of 10 scans are named: {log('ingest')[-400:]}"


main(body)
