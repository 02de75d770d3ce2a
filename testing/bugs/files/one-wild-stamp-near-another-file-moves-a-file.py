#!/usr/bin/env python3
"""A folder has a capture from January and one from March. One frame of the first is stamped in March, after the second file.
That one stamp outvotes the 3,000 sound ones, so the file is read last, and all of it is refused. With `stale`, one frame of the
second file is stamped in January instead. In `control` no stamp is wild."""

import sys

from lib.base import CONTROL, T, main
from lib.clients import T0, detect, ingest, pcap, saved, scan, scans, up

DAY = 86400


def body():
    up()
    start = T0 - 200 * DAY
    files = [[(t - days * DAY, frame) for t, frame in scans(n, 100)] for n, days in ((0, 200), (100, 140))]
    if not CONTROL:
        nth, at = (1, start - DAY) if "stale" in sys.argv else (0, start + 61 * DAY)
        files[nth][500:500] = scan(at, 9000, 1)
    for nth, frames in enumerate(files):
        pcap(f"caps/{nth}.pcap", frames)
    ingest("-r", T + "/caps", "--wait")
    named = len({it["src_ip"] for it in saved("--rule", "address_scan") if it["src_ip"].startswith("10.1.")})
    print(f"the cluster names {named} scanners, and detect has {len(detect('-r', T + '/caps'))} alerts")
    return named != 200 and f"{named} of 200 scanners named"


main(body)
