#!/usr/bin/env python3
"""A capture in nanoseconds (dumpcap's default) and its copy in plain pcap: the last second counts twice (F4: "whatever the formats", B3).

The copy is made by `tcpdump -r a -w b`. A client fails 12 logins in the last second; a rule needs 20. `control` keeps the copy's nanoseconds.
"""

import struct
import subprocess as sp

from lib.base import CONTROL, T, main
from lib.clients import T0, counting_rule, detect, ftp, ingest, saved, scans, source, up
from lib.local import key


def body():
    rules = counting_rule()
    up(*rules)
    logins = [x for i in range(12) for x in ftp(T0 + 5.2 + i / 20, "10.7.7.7", 30000 + i, b"bob", b"try%d" % i)]
    wire = sorted(scans(0, 120) + logins)
    nano = [struct.pack("<IIII", *divmod(round(t * 1e6) * 1000 + 123, 10**9), len(p), len(p)) + p for t, p in wire]
    open(T + "/a", "wb").write(struct.pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, 65535, 1) + b"".join(nano))
    sp.run(
        ["tcpdump", *["--nano"] * CONTROL, "-r", "-", "-w", "-"],
        stdin=open(T + "/a"),
        stdout=open(T + "/b", "w"),
        check=True,
    )
    ingest("-r", f"east={T}/a", "--more", "--wait")
    ingest("-r", f"east={T}/b", "--wait")
    s, want, got = source("east"), {key(x) for x in detect(*rules, "-r", T + "/a")}, {key(x) for x in saved()}
    return (
        s["accepted"] != len(wire) or got != want
    ) and f"{s['accepted']} of {len(wire)} accepted; extra {sorted(got - want)}"


main(body)
