#!/usr/bin/env python3
"""A folder has a file of a quiet link, with a burst and another 70 s later, and a short file with one scan just after the first burst's
start. The short file is read last, so the second burst is refused as `future`. In `control` the pause lasts 50 s."""

from lib.base import CONTROL, T, main
from lib.clients import T0, ingest, pcap, saved, scan, up


def body():
    up()
    pcap("ring/a.pcap", scan(T0, 0) + scan(T0 + (50 if CONTROL else 70), 1))
    pcap("ring/b.pcap", scan(T0 + 0.1, 2))
    ingest("-r", f"tap={T}/ring", "--wait")
    named = len(saved("--rule", "address_scan"))
    return named != 3 and f"{named} of 3 scanners are named"


main(body)
