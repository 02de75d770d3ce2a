#!/usr/bin/env python3
"""On a busy link, honest frames at the start of a rotated file are refused, and their alert is missing.

One capture of 100,000 frames a second is rotated once. No frame is there twice. A scan of 30 hosts is written 0.25 s late, as a second
interface's frames are by dumpcap, and lands just after the rotation. `detect` on the folder takes all. `control` rotates after the scan.
With `ticks`, no frame is late at all: stamps are whole seconds, and the rotation is by size.
"""

import sys

from lib.base import CONTROL, T, main
from lib.clients import T0, detect, ingest, pcap, saved, scan, source, up
from lib.frames import frame
from lib.local import key


def body():
    up()
    busy = [(T0 + i / 1e5, frame("10.5.5.5", "10.6.6.6", 999, 80, 16, 1, i)) for i in range(60_000)]
    wire = busy[:40_010] + scan(T0 + 0.15, 0) + busy[40_010:]
    cut = 50_000 if CONTROL else 40_000
    if "ticks" in sys.argv:
        wire, cut = [(T0, p) for _, p in wire], 10_000 if CONTROL else 20_000
    wire += [(T0 + i, frame("10.5.5.5", "10.6.6.6", 999, 80, 16, 2, i)) for i in range(1, 20)]
    pcap("ring/1.pcap", wire[:cut]), pcap("ring/2.pcap", wire[cut:])
    ingest("-r", f"east={T}/ring", "--wait")
    s, want, got = source("east"), {key(x) for x in detect("-r", T + "/ring")}, {key(x) for x in saved()}
    assert want
    return (
        s["accepted"] != len(wire) or got != want
    ) and f"{s['accepted']} of {len(wire)} accepted; missing {sorted(want - got)}"


main(body)
