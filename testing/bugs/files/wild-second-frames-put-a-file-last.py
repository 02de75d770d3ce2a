#!/usr/bin/env python3
"""Two wild stamps in a row right after a file's first frame put that file last in its folder, and all of it is refused as out_of_order.

In `control` they come one frame later, and only they are refused.
"""

from lib.base import CONTROL, T, main
from lib.clients import T0, ingest, pcap, saved, scan, scans, up


def body():
    up()
    frames, at = scans(0, 100), 1 + CONTROL
    pcap("caps/1.pcap", frames[:at] + scan(T0 + 86400, 9000, 2) + frames[at:])
    pcap("caps/2.pcap", scans(100, 100))
    ingest("-r", T + "/caps", "--wait")
    named = len(saved("--rule", "address_scan"))
    return named != 200 and f"{named} of 200 scanners named"


main(body)
