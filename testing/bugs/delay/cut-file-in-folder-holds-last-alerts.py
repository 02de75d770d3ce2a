#!/usr/bin/env python3
"""One old cut file in a folder keeps the alerts of the folder's last second out of the log, however often it is ingested.

A capture program that was killed and restarted leaves a cut file behind. The files after it are whole, and are read to their end.
`control` leaves the old file whole.
"""

import os

from lib.base import CONTROL, T, main
from lib.clients import detect, ingest, pcap, saved, scans, until, up
from lib.local import cli, key


def body():
    up()
    old = pcap("ring/1.pcap", scans(0, 20))
    pcap("ring/2.pcap", scans(200, 60))
    if not CONTROL:
        os.truncate(old, os.path.getsize(old) - 5)
    want = {key(x) for x in detect("-r", T + "/ring")}
    assert len(want) >= 80
    for _ in range(2):
        assert ingest("-r", T + "/ring").returncode in (0, 3)
        until(lambda: want <= {key(x) for x in saved()}, 8)
    missing = want - {key(x) for x in saved()}
    print(cli("status").stdout)
    return missing and f"{len(missing)} of {len(want)} alerts are missing"


main(body)
