#!/usr/bin/env python3
"""The last file of a folder begins with two frames stamped 1970, as after a reboot. It is read first, and all earlier files are refused as out_of_order.

With `sparse` it has one such frame, and two sound ones 100 s apart. In `control` it has none.
"""

import sys

from lib.base import CONTROL, T, main
from lib.clients import T0, detect, ingest, pcap, saved, scan, scans, up

IS_SPARSE = "sparse" in sys.argv


def body():
    up()
    pcap("caps/1.pcap", scans(0, 100))
    pcap("caps/2.pcap", scans(100, 100))
    wild = [] if CONTROL else scan(12, 9000, 1 if IS_SPARSE else 2)
    sound = scan(T0 + 20, 9001, 1) + scan(T0 + 120, 9002, 1) if IS_SPARSE else scans(200, 100)
    pcap("caps/3.pcap", wild + sound)
    ingest("-r", T + "/caps", "--wait")
    named, wanted = len(saved("--rule", "address_scan")), 200 if IS_SPARSE else 300
    print(f"the cluster names {named} scanners, and detect {len(detect('-r', T + '/caps'))}")
    return named != wanted and f"{named} of {wanted} scanners named"


main(body)
