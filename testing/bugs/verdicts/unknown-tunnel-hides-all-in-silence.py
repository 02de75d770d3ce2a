#!/usr/bin/env python3
"""A mirror that comes in a tunnel which Seine does not open hides a sweep of 100 hosts, with no warning and no count.

The tunnel is VXLAN to port 4799, or with `teredo` Teredo on its own port, or with `capwap` CAPWAP on its own.

control: VXLAN to port 4789."""

import json
import subprocess
import sys

from lib.base import CONTROL
from lib.base import S as SEINE
from lib.base import verdict_of as verdict
from lib.rules import Cap, addr, ether, ip, start, udp
from lib.rules_scenes import COLLECTOR, MIRROR, sweep, vxlan

if CONTROL:
    datagrams = [vxlan(packet) for packet in sweep()]
elif "teredo" in sys.argv:
    packets = sweep(addr("2001:0:c000:202:0:3caf:3fff:fdfe"), net="2001:db8::%x")
    datagrams = [udp(MIRROR, COLLECTOR, 50000, 3544, packet) for packet in packets]
elif "capwap" in sys.argv:
    datagrams = [udp(MIRROR, COLLECTOR, 50000, 5247, b"\0\x10\2\0\0\0\0\0" + ether(packet)) for packet in sweep()]
else:
    datagrams = [vxlan(packet, 4799) for packet in sweep()]
tmp = start()
cap = Cap(tmp + "/tap.pcap")
for nth, datagram in enumerate(datagrams):
    cap.frame(nth / 10, ether(ip(MIRROR, COLLECTOR, 17, datagram)))
command = [SEINE, "detect", "-r", cap.close(), "--summary", tmp + "/summary"]
done = subprocess.run(command, capture_output=True, text=True, check=True)
summary = json.load(open(tmp + "/summary"))
print(summary["alerts"], "alerts; undecoded:", summary["undecoded"], done.stderr)
verdict(not summary["alerts"] and not any(summary["undecoded"].values()) and "warning" not in done.stderr)
