#!/usr/bin/env python3
"""After a first segment of 1,460 blank lines to port 443, each connection costs `seine detect` over ten times the CPU time that
it does after one of 64.

Three segments of short lines follow in both cases. `testing/cost/run` can find such traffic, at over 120 branches a byte that are
due to the earlier bytes, where its limit is 80.

control: the long first segment is a TLS record."""

from resource import RUSAGE_CHILDREN, getrusage

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import ACK, URG, Cap, addr, detect, ether, ip, start, tcp
from lib.rules_scenes import SERVER

LINES = (b"\x17" + b"\3\n" * 730)[:1460]
tmp = start()


def cpu_seconds(opening):
    cap = Cap(tmp + "/tap.pcap")
    for nth in range(3000):
        client = addr(f"10.0.{nth // 250}.{nth % 250 + 1}")
        cap.talk(0, client, SERVER, 40000, 443, [], close=False)
        cap.frame(0.01, ether(ip(client, SERVER, 6, tcp(client, SERVER, 40000, 443, ACK | URG, 101, 501, opening, 1))))
        for at in range(3):
            cap.tcp(0.02, client, SERVER, 40000, 443, ACK, 101 + len(opening) + at * len(LINES), 501, LINES)
    before = getrusage(RUSAGE_CHILDREN).ru_utime
    detect("-r", cap.close())
    return getrusage(RUSAGE_CHILDREN).ru_utime - before


long, short = cpu_seconds(b"\x17\3\3\5\xaf".ljust(1460, b"\xa5") if CONTROL else b"\n" * 1460), cpu_seconds(b"\n" * 64)
print(f"{long:.2f} s after the long segment, and {short:.2f} s after the short one")
verdict(long > 10 * short)
