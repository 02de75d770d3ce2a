#!/usr/bin/env python3
"""A run that accepts frames and then meets damage keeps the last run's receipt, if another of its sources has no frames.

`control` leaves the empty source out.
"""

from lib.base import CONTROL, T, main
from lib.clients import ingest, pcap, scans, up


def body():
    up()
    receipt, bad = T + "/r.json", pcap("bad.pcap", scans(100, 40))
    flags = ["--more", "--receipt", receipt] + ([] if CONTROL else ["-r", pcap("quiet.pcap", [])])
    open(bad, "ab").write(b"\xff" * 64)
    assert ingest("-r", "tap=" + pcap("a.pcap", scans(0, 30)), *flags).returncode == 0
    before = open(receipt).read()
    assert "1,200 frames accepted" in ingest("-r", "tap=" + bad, *flags).stderr
    return open(receipt).read() == before and "1,200 frames were accepted, and the receipt is still the last run's"


main(body)
