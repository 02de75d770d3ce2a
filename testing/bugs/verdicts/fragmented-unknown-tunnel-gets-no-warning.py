#!/usr/bin/env python3
"""A mirror comes in VXLAN to port 4799, which is not opened. Half of what it carries is full-size frames, which a path of 1,500 bytes splits in two.
Every frame belongs to that tunnel, and a sweep in it is missed, but there is no warning. With `control` the path takes jumbo frames."""

import subprocess

from lib.base import CONTROL
from lib.base import S as SEINE
from lib.base import verdict_of as verdict
from lib.rules import Cap, ether, ip, start, udp
from lib.rules_scenes import CLIENT, COLLECTOR, MIRROR, SERVER, sweep, vxlan

MORE_FRAGMENTS = 0x2000
tmp = start()
cap = Cap(tmp + "/tap.pcap")
full = vxlan(ip(CLIENT, SERVER, 17, udp(CLIENT, SERVER, 50000, 443, bytes(1472))), 4799)
for nth, packet in enumerate(sweep()):
    cap.frame(nth / 10, ether(ip(MIRROR, COLLECTOR, 17, vxlan(packet, 4799))))
    parts = [(full, 0)] if CONTROL else [(full[:1480], MORE_FRAGMENTS), (full[1480:], 1480 // 8)]
    for part, frag in parts:
        cap.frame(nth / 10, ether(ip(MIRROR, COLLECTOR, 17, part, ident=nth, frag=frag)))
done = subprocess.run([SEINE, "detect", "-r", cap.close()], capture_output=True, text=True, check=True)
print(done.stderr)
verdict(not done.stdout and "warning" not in done.stderr)
