#!/usr/bin/env python3
"""A folder's newest file is cut, since it is still being written or copied. An old file of a quiet hour holds only a header. That one is read last,
so the cut passes for an old one and the source is ended. The same command on the whole folder then has up to a second of frames refused.
With `begun` the frameless file is the next of the rotation. `control` leaves it out."""

import os
import sys
import time

from lib.base import CONTROL, T, main
from lib.clients import detect, ingest, pcap, saved, scans, source, until, up
from lib.local import key


def body():
    up()
    pcap("ring/1.pcap", scans(0, 20))
    if not CONTROL:
        pcap("ring/4.pcap" if "begun" in sys.argv else "ring/2.pcap", [])
    newest = pcap("ring/3.pcap", scans(200, 100))
    os.truncate(newest, os.path.getsize(newest) // 2)
    assert ingest("-r", T + "/ring").returncode == 3
    time.sleep(3)
    pcap("ring/3.pcap", scans(200, 100))
    ingest("-r", T + "/ring", "--wait")
    want = {key(x) for x in detect("-r", T + "/ring")}
    assert len(want) >= 120
    until(lambda: want <= {key(x) for x in saved()}, 5)
    missing, refused = want - {key(x) for x in saved()}, source("ring")["refused"]
    return (
        missing or refused
    ) and f"{refused} frames were refused, and {len(missing)} of {len(want)} alerts are missing"


main(body)
