#!/usr/bin/env python3
"""A flood of SYNs from forged sources fills the store. The cluster then refuses every source's frames, and misses the sweeps
that another tap shows a few seconds later.

The flood has 50,000 sources a second for 20 s, and each node has `--memory 256MiB`. With `subnet` the sources lie in one /64.
With `fragments` it is 50,000 lone fragments a second. With `fragments small` they have 8 bytes, and only the nodes' memory is judged.

control: the flood has 500 a second."""

import struct
import sys

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import SYN, T0, Cap, Cluster, addr, detect, ether, ip, start, tcp
from lib.rules_scenes import SERVER, ingested, named, sweep

SECONDS, PER_SECOND = 20, 500 if CONTROL else 50000
tmp = start()
if "subnet" in sys.argv:
    ends, varied_at = (addr("2001:db8:6::"), addr("2001:db8::5")), 14 + 20
    packet = ip(*ends, 6, tcp(*ends, 40000, 80, SYN))
elif "fragments" in sys.argv:
    packet, varied_at = ip(bytes(4), SERVER, 17, bytes(8 if "small" in sys.argv else 200), frag=100), 14 + 12
else:
    packet, varied_at = ip(bytes(4), SERVER, 6, tcp(bytes(4), SERVER, 40000, 80, SYN)), 14 + 12
frame, flood, other = ether(packet), Cap(tmp + "/flood.pcap").close(), Cap(tmp + "/other.pcap")
record = struct.Struct(f"<4I{varied_at}sI{len(frame) - varied_at - 4}s")
with open(flood, "ab") as file:
    for nth in range(SECONDS * PER_SECOND):
        second, micros = divmod(nth * 10**6 // PER_SECOND, 10**6)
        source = nth * 2654435761 % 2**32 & ~0xFF | 11 + nth % 89
        file.write(record.pack(T0 + second, micros, len(frame), len(frame), frame, source, frame[varied_at + 4 :]))
for second in range(SECONDS + 3, SECONDS + 8):
    for nth, packet in enumerate(sweep(addr(f"198.51.{second}.7"), 30)):
        other.frame(second + nth / 100, ether(packet))
expected = {alert for alert in named(detect("-r", other.close())) if alert[0] == "address_scan"}
assert len(expected) == 5
cluster = Cluster(memory="256MiB")
ingested(cluster, "-r", flood)
if "small" in sys.argv:
    statuses = [open(f"/proc/{pid}/status").read() for pid in cluster.pids()]
    peaks = [int(status.split("VmHWM:")[1].split()[0]) >> 10 for status in statuses]
    print("peaks in MiB:", peaks)
    verdict(max(peaks) > 256)
found = expected & set(ingested(cluster, "-r", other.path))
print(
    f"{len(found)} of {len(expected)} sweeps are named;", {s["name"]: s["refused"] for s in cluster.status()["sources"]}
)
verdict(found != expected)
