#!/usr/bin/env python3
"""A pipe that repeats the last half second of what was ingested has those frames counted twice.

A client fails 12 FTP logins in the overlap, and a rule needs 20. `control` gives the same frames as a file.
"""

from lib.base import CONTROL, main
from lib.clients import T0, counting_rule, ftp, ingest, pcap, saved, scan, source, up
from lib.local import key


def body():
    up(*counting_rule())
    logins = [x for i in range(12) for x in ftp(T0 + 5 + i / 25, "10.7.7.7", 30000 + i, b"bob", b"try%d" % i)]
    earlier, later = scan(T0, 0), scan(T0 + 7, 1)
    ingest("-r", "east=" + pcap("a.pcap", earlier + logins), "--more", "--wait")
    path = pcap("b.pcap", logins + later)
    with open(path, "rb") as file:
        data = file.read().decode("latin-1")
    ingest("-r", "east=" + (path if CONTROL else "-"), "--wait", input=data, encoding="latin-1")
    frames, accepted = len(earlier + logins + later), source("east")["accepted"]
    assert accepted >= frames
    return accepted > frames and f"{accepted} of {frames} frames accepted: {[key(alert) for alert in saved()]}"


main(body)
