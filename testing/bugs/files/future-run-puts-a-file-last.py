#!/usr/bin/env python3
"""The first file of a folder begins with 30 sound frames, and then has 35 that are stamped a year ahead. All its other frames are sound.
The sound ones are taken for wild, so the file is read last, and all of it is refused. In `control` it has no wild stamps."""

from lib.base import CONTROL, T, main
from lib.clients import T0, detect, ingest, pcap, saved, scan, scans, up


def body():
    up()
    first = scans(0, 100)
    wild = [] if CONTROL else scan(T0 + 365 * 86400, 9000, 35)
    pcap("caps/1.pcap", first[:30] + wild + first[30:])
    pcap("caps/2.pcap", scans(100, 100))
    pcap("caps/3.pcap", scans(200, 100))
    ingest("-r", T + "/caps", "--wait")
    named = len(saved("--rule", "address_scan"))
    print(f"the cluster names {named} scanners, and detect {len(detect('-r', T + '/caps'))}")
    return named != 300 and f"{named} of 300 scanners named"


main(body)
