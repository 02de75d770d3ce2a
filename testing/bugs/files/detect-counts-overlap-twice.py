#!/usr/bin/env python3
"""Plain `detect` counts the last second of an overlap twice, so it raises an alert that the cluster lacks.

b.pcap begins 0.9 s before a.pcap ends, with the same frames. A client fails 12 logins there; a rule needs 20. `control` has no overlap.
With `joined`, the two are one file, as from `cat`.
"""

import json
import sys

from lib.base import CONTROL, S, T, main, sh
from lib.clients import T0, counting_rule, detect, ftp, ingest, pcap, saved, scans, source, up
from lib.local import key


def body():
    rules = counting_rule()
    up(*rules)
    logins = [x for i in range(12) for x in ftp(T0 + 5.2 + i / 20, "10.7.7.7", 30000 + i, b"bob", b"try%d" % i)]
    wire = sorted(scans(0, 200) + logins)
    a = pcap("ring/a.pcap", [x for x in wire if x[0] < T0 + 6])
    b = pcap("ring/b.pcap", [x for x in wire if x[0] >= T0 + (6 if CONTROL else 5.1)])
    given = f"east={T}/ring"
    if "joined" in sys.argv:
        open(T + "/joined", "wb").write(open(a, "rb").read() + open(b, "rb").read())
        given = f"east={T}/joined"
    ingest("-r", given, "--wait", "--receipt", T + "/receipt")
    true = {key(x) for x in detect(*rules, "-r", pcap("wire.pcap", wire))}
    plain = {key(x) for x in detect(*rules, "-r", given, "--summary", T + "/summary")}
    told = {key(x) for x in detect("-r", given, "--receipt", T + "/receipt")}
    got, summary = {key(x) for x in saved()}, json.load(open(T + "/summary"))
    print("exit of detect:", sh(S, "detect", *rules, "-r", given).returncode)
    print(
        f"wire {len(wire)}; cluster accepted {source('east')['accepted']}; detect: {summary['frames']} frames, refused {summary['refused']}"
    )
    print(f"cluster is right: {got == true}; detect --receipt is right: {told == true}")
    return not (plain == true == got == told) and f"only plain detect has {sorted(plain - got)}"


main(body)
