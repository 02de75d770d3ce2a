#!/usr/bin/env python3
"""After an upgrade from 0.4.0, the next rotated file loses the frames that are stamped at or before the last one's end.

No frame is there twice. 2.pcap begins with a scan that was written 0.1 s late. `control` has no upgrade.
With `twice`, 0.4.0 read a folder whose last file is short. It is read again, and a new file overlaps both: the older one's frames count twice.
"""

import os
import sys

from lib.base import CONTROL, D, S, T, main, sh
from lib.clients import T0, counting_rule, detect, ftp, ingest, pcap, saved, scan, scans, source, up
from lib.local import key


def body():
    rules, old = counting_rule(), S if CONTROL else os.environ["SEINE_0_4"]
    sh("ip", "link", "set", "lo", "up")
    if "twice" in sys.argv:
        logins = [x for i in range(12) for x in ftp(T0 + 5.1 + i / 20, "10.7.7.7", 30000 + i, b"bob", b"try%d" % i)]
        wire = sorted(scans(0, 200) + logins)

        def part(a, b):
            return [x for x in wire if T0 + a <= x[0] < T0 + b]

        pcap("ring/1.pcap", part(0, 5.8)), pcap("ring/2.pcap", part(5.8, 6))
        first = T + "/ring"
    else:
        wire = scans(0, 100) + scan(T0 + 4.88, 999) + scans(100, 100)
        first, second = pcap("1.pcap", wire[:3000]), pcap("2.pcap", wire[3000:])
    try:
        assert sh(old, "up", "--dir", D, "--workers", 2, "--memory", "1GiB", *rules).returncode == 0
        assert sh(old, "ingest", "--dir", D, "-r", "east=" + first, "--more", "--wait").returncode == 0
    finally:
        sh(old, "down", "--dir", D)
    up()
    if "twice" in sys.argv:
        ingest("-r", "east=" + first, "--more", "--wait")
        second = pcap("3.pcap", part(4, 99))
    ingest("-r", "east=" + second, "--wait")
    s, want, got = source("east"), {key(x) for x in detect(*rules, "-r", pcap("wire", wire))}, {key(x) for x in saved()}
    wrong = f"{s['accepted']} of {len(wire)} accepted; missing {sorted(want - got)}, extra {sorted(got - want)}"
    return (s["accepted"] != len(wire) or got != want) and wrong


main(body)
