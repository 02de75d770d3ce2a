#!/usr/bin/env python3
"""Frames that the source has had in an earlier run outvote a new capture's, which are refused as `future`, for good.

docs/flows.md gives a say only to frames "that are newer than its source's latest time". x.pcap.1 is ingested. Five minutes
later comes `cat x.pcap*`, which has the new, shorter x.pcap first. With `zero`, the new file instead has a stretch stamped in 1970.
In `control` the new file comes alone.
"""

import sys

from lib.base import CONTROL, T, main
from lib.clients import T0, ingest, pcap, saved, scans, up


def body():
    up()
    old, new = pcap("x.pcap.1", scans(0, 100)), pcap("x.pcap", scans(6000, 40))
    ingest("-r", "tap=" + old, "--more")
    stale = pcap("zero", [(t - T0, it) for t, it in scans(200, 100)]) if "zero" in sys.argv else old
    open(T + "/joined", "wb").write(open(new, "rb").read() + (b"" if CONTROL else open(stale, "rb").read()))
    ingest("-r", f"tap={T}/joined", "--more")
    ingest("-r", "tap=" + new, "--more")
    ingest("-r", "tap=" + pcap("next", scans(7000, 1)), "--wait")
    named = len(saved("--rule", "address_scan"))
    return named != 141 and f"{named} of 141 scanners named"


main(body)
