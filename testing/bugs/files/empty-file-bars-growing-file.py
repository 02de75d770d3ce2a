#!/usr/bin/env python3
"""One run on a capture that has only its header bars the source's growing file for good.

today.pcap is copied over again and again, and ingested with --more. One run meets it just after the copy has begun, with only the header.
It exits with 0. Every later run exits with 1, and the new frames are neither accepted nor refused. `control` leaves that run out.
"""

import time

from lib.base import CONTROL, T, main
from lib.clients import detect, ingest, pcap, saved, scans, source, up
from lib.local import key


def body():
    up()
    frames = scans(0, 300)
    for count in [3000, 6000, 9000] if CONTROL else [3000, 0, 6000, 9000]:
        ingest("-r", "east=" + pcap("today.pcap", frames[:count]), *(["--wait"] if count == 9000 else ["--more"]))
    time.sleep(1)
    s, missing = source("east"), {*map(key, detect("-r", T + "/today.pcap"))} - {*map(key, saved())}
    return (
        missing or s["accepted"] != 9000
    ) and f"{s['accepted']} of 9000 frames accepted, {s['refused']} refused, {len(missing)} alerts missing"


main(body)
