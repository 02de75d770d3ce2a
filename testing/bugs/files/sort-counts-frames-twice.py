#!/usr/bin/env python3
"""`ingest --sort` on a folder that has gained a file counts frames of the old file again, and a threshold fires early.

A client fails 12 FTP logins at the end of the first file; a rule needs 20. The second file begins 1 ms before the first one's
last frame, as captures from several queues do. The folder is ingested with --sort --more, gains the second file, and is ingested
again. `control` leaves --sort out.
"""

from lib.base import CONTROL, T, main
from lib.clients import T0, counting_rule, detect, ftp, ingest, pcap, saved, scan, scans, source, up
from lib.local import key


def body():
    rules = counting_rule()
    up(*rules)
    flags = ["-r", f"east={T}/ring", "--wait"] + ([] if CONTROL else ["--sort"])
    first = scans(0, 100) + [
        x for i in range(12) for x in ftp(T0 + 5.1 + i / 20, "10.7.7.7", 30000 + i, b"bob", b"try%d" % i)
    ]
    second = scan(first[-1][0] - 0.0015, 500) + scans(200, 100)
    pcap("ring/a.pcap", first)
    ingest(*flags, "--more")
    pcap("ring/b.pcap", second)
    ingest(*flags)
    want, got = {key(x) for x in detect(*rules, "-r", T + "/ring", "--sort")}, {key(x) for x in saved()}
    assert len(want) >= 200
    s, frames = source("east"), len(first + second)
    print(
        f"frames {frames}, accepted {s['accepted']}, refused {s['refused']}; missing {sorted(want - got)}, extra {sorted(got - want)}"
    )
    return (
        s["accepted"] > frames or got != want
    ) and f"{s['accepted']} of {frames} frames accepted; extra alerts: {sorted(got - want)}"


main(body)
