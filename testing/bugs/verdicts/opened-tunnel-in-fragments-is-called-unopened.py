#!/usr/bin/env python3
"""A mirror of a network with jumbo frames comes in plain VXLAN, over a path of 1,500 bytes. Every datagram is put together and opened, and the sweep
inside is named. Yet `detect` warns that the tunnel is not opened and its traffic went unwatched.
Arguments: `control` has a path that takes jumbo frames. `two` mirrors frames of 1,500 bytes, which come in two fragments."""

import subprocess
import sys

from lib.base import CONTROL
from lib.base import S as SEINE
from lib.base import verdict_of as verdict
from lib.rules import Cap, ether, ip, start, udp
from lib.rules_scenes import CLIENT, COLLECTOR, MIRROR, SERVER, sweep, vxlan

MORE_FRAGMENTS, STEP = 0x2000, 9200 if CONTROL else 1480
cap = Cap(start() + "/tap.pcap")
full = vxlan(ip(CLIENT, SERVER, 17, udp(CLIENT, SERVER, 50000, 443, bytes(1472 if "two" in sys.argv else 8900))))
for nth, packet in enumerate(sweep()):
    cap.frame(nth / 10, ether(ip(MIRROR, COLLECTOR, 17, vxlan(packet))))
    for at in range(0, len(full), STEP):
        frag = at // 8 | MORE_FRAGMENTS * (at + STEP < len(full))
        cap.frame(nth / 10, ether(ip(MIRROR, COLLECTOR, 17, full[at : at + STEP], ident=nth, frag=frag)))
done = subprocess.run([SEINE, "detect", "-r", cap.close()], capture_output=True, text=True, check=True)
print(done.stderr)
assert done.stdout, "the sweep inside the tunnel must be named"
verdict("not opened" in done.stderr)
