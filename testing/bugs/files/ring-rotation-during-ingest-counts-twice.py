#!/usr/bin/env python3
"""If a ring reuses its oldest name while ingest checks that file, the next known file is taken for new, and counts twice.

A ring of two files has been ingested with --more. The next run has listed the folder and waits a moment for the keepers, while
the oldest file is written anew in place, as `tcpdump -W` does. A client failed 12 FTP logins at the end of the other file; a rule
needs 20. The run may fail, but after one more run each frame must have counted once. `control` rotates before the run starts.
"""

import time

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.clients import T0, counting_rule, detect, ftp, ingest, pcap, saved, scans, source, up
from lib.local import N, key, sig


def body():
    rules = counting_rule()
    up(*rules)
    keepers, flags = [n for n in N if "keeper" in n], ["-r", f"east={T}/ring", "--wait"]
    parts = [
        scans(0, 100),
        scans(100, 100)
        + [x for i in range(12) for x in ftp(T0 + 10.1 + i / 20, "10.7.7.7", 30000 + i, b"bob", b"try%d" % i)],
        scans(220, 100),
    ]
    pcap("ring/x.pcap0", parts[0])
    pcap("ring/x.pcap1", parts[1])
    ingest(*flags, "--more")
    if CONTROL:
        pcap("ring/x.pcap0", parts[2])
    sig("STOP", *keepers)
    p = spawn("second", S, "ingest", "--dir", D, *flags, "--more")
    time.sleep(0.5)
    if not CONTROL:
        pcap("ring/x.pcap0", parts[2])
    sig("CONT", *keepers)
    p.wait(30)
    print(f"second run: exit {p.returncode}\n   {log('second').strip()}")
    ingest(*flags)
    wire, s = sum(parts, []), source("east")
    want, got = {key(x) for x in detect(*rules, "-r", pcap("wire.pcap", wire))}, {key(x) for x in saved()}
    assert len(want) >= 300
    print(
        f"frames {len(wire)}, accepted {s['accepted']}, refused {s['refused']}; missing {len(want - got)}, extra {sorted(got - want)}"
    )
    return (
        s["accepted"] + s["refused"] != len(wire) or got != want
    ) and f"{s['accepted']} of {len(wire)} frames accepted; extra alerts: {sorted(got - want)}"


main(body)
