#!/usr/bin/env python3
"""One wild stamp, as a capture's only frame, moves a new cluster's time for good if it is under a year ahead (K4; F9, B1).

The frame is 194 days ahead (bit 24 of its seconds). Then today's capture is given under another name. `control` has it 400 days ahead.
"""

import time

from lib.base import CONTROL, main
from lib.clients import detect, ingest, pcap, saved, scan, up
from lib.local import key


def body():
    up()
    now = int(time.time())
    ingest("-r", pcap("one.pcap", scan(now + (400 * 86400 if CONTROL else 2**24), 0, 1)), "--wait")
    today = pcap("today.pcap", [x for n in range(100) for x in scan(now - 20 + n / 10, n)])
    ingest("-r", today, "--wait")
    want, got = {key(x) for x in detect("-r", today)}, {key(x) for x in saved()}
    assert want
    return want != got and f"{len(want - got)} of {len(want)} alerts are missing"


main(body)
