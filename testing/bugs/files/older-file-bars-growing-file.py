#!/usr/bin/env python3
"""An older file, of which no frame is accepted, becomes the source's "newest". The growing file's new frames then never count.

today.pcap is ingested with --more. yesterday.pcap is given by mistake: nothing of it may count, and the command must fail (it exits
with 3). today.pcap grows and is given again: its new frames must count. `control` leaves yesterday.pcap out.
"""

import time

from lib.base import CONTROL, T, main
from lib.clients import detect, ingest, pcap, saved, scans, source, up
from lib.local import cli, key


def body():
    up()
    ingest("-r", "east=" + pcap("today.pcap", scans(1000, 100)), "--more", "--wait")
    if not CONTROL:
        ingest("-r", "east=" + pcap("yesterday.pcap", scans(0, 100)), "--more", "--wait")
    ingest("-r", "east=" + pcap("today.pcap", scans(1000, 200)), "--more", "--wait")
    ingest("-r", "east=" + pcap("today.pcap", scans(1000, 300)), "--wait")
    time.sleep(1)
    want, got = {key(x) for x in detect("-r", T + "/today.pcap")}, {key(x) for x in saved()}
    assert len(want) >= 300
    print(
        f"frames 9000, accepted {source('east')['accepted']}; reference {len(want)}, log {len(got)}; status: {cli('status').stdout.splitlines()[0]}"
    )
    return want - got and f"{len(want - got)} of {len(want)} alerts are missing"


main(body)
