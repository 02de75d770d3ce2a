#!/usr/bin/env python3
"""docs/input.md: `detect` warns only of tunnels that are not opened. A mirror comes in GRE over IPv6, with an encapsulation limit (RFC 2473)
after the fragment header, and its full-size frames come in two fragments. All is opened and the sweep is named, yet `detect` warns that it went unwatched.
With `ah` the tunnel is GRE behind an authentication header, over IPv4. With `control` it has no such header."""

import struct
import subprocess
import sys

from lib.base import CONTROL, S, verdict_of
from lib.rules import Cap, ether, ip, start, udp
from lib.rules_scenes import CLIENT, COLLECTOR, MIRROR, SERVER, sweep

GRE, FRAGMENT, STEP, AH = 47, 44, 1448, "ah" in sys.argv
ENDS = (MIRROR, COLLECTOR) if AH else [b"\x20\x01\x0d\xb8" + bytes(11) + bytes([n]) for n in (1, 2)]
PROTO, HEAD = (51, bytes([GRE, 4]) + b"\0\0" + b"\1" * 20) if AH else (60, bytes([GRE, 0, 4, 1, 4, 1, 1, 0]))
PROTO, HEAD = (GRE, b"") if CONTROL else (PROTO, HEAD)
HEAD += b"\0\0\x08\0"
cap = Cap(start() + "/tap.pcap")
full = HEAD + ip(CLIENT, SERVER, 17, udp(CLIENT, SERVER, 50000, 443, bytes(1472)))
for nth, packet in enumerate(sweep()):
    # The probe is split too, so its alert shows that fragments are joined and opened.
    for whole, step, ident in (HEAD + packet, len(HEAD) + 28, 2 * nth), (full, STEP, 2 * nth + 1):
        for at in range(0, len(whole), step):
            part, more = whole[at : at + step], at + step < len(whole)
            if AH:
                outer = ip(*ENDS, PROTO, part, ident=ident, frag=at // 8 | more << 13)
            else:
                outer = ip(*ENDS, FRAGMENT, struct.pack(">BxHI", PROTO, at | more, ident) + part)
            cap.frame(nth / 10, ether(outer))
done = subprocess.run([S, "detect", "-r", cap.close()], capture_output=True, text=True, check=True)
print(done.stderr)
assert done.stdout, "the sweep inside the tunnel must be named"
verdict_of("not opened" in done.stderr and "an opened tunnel is called unopened")
