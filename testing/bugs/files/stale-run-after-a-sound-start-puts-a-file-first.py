#!/usr/bin/env python3
"""The last file of a folder begins with 300 sound frames, then has 2,010 that are stamped an hour early, and goes on soundly.
The stale ones give it its place, so it is read first, and both sound files before it are refused whole. In `control` it has no
stale stamps."""

from lib.base import CONTROL, T, main
from lib.clients import detect, ingest, pcap, saved, scans, up


def body():
    up()
    last = scans(200, 100)
    stale = [] if CONTROL else [(t - 3600, frame) for t, frame in scans(9000, 67)]
    pcap("caps/1.pcap", scans(0, 100))
    pcap("caps/2.pcap", scans(100, 100))
    pcap("caps/3.pcap", last[:300] + stale + last[300:])
    ingest("-r", T + "/caps", "--wait")
    named = len(saved("--rule", "address_scan"))
    print(f"the cluster names {named} scanners, and detect has {len(detect('-r', T + '/caps'))} alerts")
    return named != 300 and f"{named} of 300 scanners named"


main(body)
