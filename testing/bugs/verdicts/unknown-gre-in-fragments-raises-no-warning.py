#!/usr/bin/env python3
"""docs/input.md: if most frames carry an IP packet in clear behind a header that is not opened, `detect` warns.
A mirror comes in GRE with 802.11 inside, which is not opened, and its full-size frames come in two fragments. The sweep goes unnamed, with no warning.
With `control` the path takes them whole."""

import struct
import subprocess

from lib.base import CONTROL, S, verdict_of
from lib.rules import Cap, ether, ip, start, udp
from lib.rules_scenes import CLIENT, COLLECTOR, MIRROR, SERVER, sweep

GRE, MORE_FRAGMENTS, STEP = 47, 0x2000, 9200 if CONTROL else 1480
HEAD = struct.pack(">HH", 0, 0x8200) + b"\x08\x01\0\0" + b"\2" * 18 + b"\0\0" + b"\xaa\xaa\3\0\0\0\x08\0"
cap = Cap(start() + "/tap.pcap")
full = HEAD + ip(CLIENT, SERVER, 17, udp(CLIENT, SERVER, 50000, 443, bytes(1472)))
for nth, packet in enumerate(sweep()):
    cap.frame(nth / 10, ether(ip(MIRROR, COLLECTOR, GRE, HEAD + packet)))
    for at in range(0, len(full), STEP):
        frag = at // 8 | MORE_FRAGMENTS * (at + STEP < len(full))
        cap.frame(nth / 10, ether(ip(MIRROR, COLLECTOR, GRE, full[at : at + STEP], ident=nth, frag=frag)))
done = subprocess.run([S, "detect", "-r", cap.close()], capture_output=True, text=True, check=True)
print(done.stderr)
verdict_of(not done.stdout and "not opened" not in done.stderr and "no alert, and no warning")
