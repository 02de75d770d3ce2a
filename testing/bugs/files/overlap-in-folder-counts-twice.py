#!/usr/bin/env python3
"""A file that overlaps the end of what was ingested has its overlap's last second counted twice, if it comes in a folder.

tcpdump was restarted new-first, so b.pcap begins 2 s before a.pcap ends, with the same frames. A client fails 12 FTP logins in
the overlap; a rule needs 20. The folder is ingested with a.pcap, and again once it has b.pcap. `control` gives b.pcap by its own name.
With `piece`, the second input is a cut from the middle of a.pcap that ends just before a.pcap does, given by its own name.
"""

import sys

from lib.base import CONTROL, T, main
from lib.clients import T0, counting_rule, detect, ftp, ingest, pcap, saved, scans, source, up
from lib.local import key


def body():
    rules = counting_rule()
    up(*rules)
    wire = sorted(
        scans(0, 200)
        + [x for i in range(12) for x in ftp(T0 + 5.1 + i / 20, "10.7.7.7", 30000 + i, b"bob", b"try%d" % i)]
    )

    def part(a, b):
        return [x for x in wire if T0 + a <= x[0] < T0 + b]

    pcap("ring/a.pcap", part(0, 6))
    ingest("-r", f"east={T}/ring", "--more", "--wait")
    if "piece" in sys.argv:
        wire = part(0, 6)
        b = pcap("piece.pcap", part(4, 6 if CONTROL else 5.9))
    else:
        b = pcap("ring/b.pcap", part(4, 99))
        b = b if CONTROL else T + "/ring"
    ingest("-r", "east=" + b, "--wait")
    s = source("east")
    want, got = {key(x) for x in detect(*rules, "-r", pcap("wire.pcap", wire))}, {key(x) for x in saved()}
    assert len(want) >= 100
    print(
        f"frames {len(wire)}, accepted {s['accepted']}, refused {s['refused']}; missing {sorted(want - got)}, extra {sorted(got - want)}"
    )
    return (
        s["accepted"] > len(wire) or got != want
    ) and f"{s['accepted']} of {len(wire)} frames accepted; extra alerts: {sorted(got - want)}"


main(body)
