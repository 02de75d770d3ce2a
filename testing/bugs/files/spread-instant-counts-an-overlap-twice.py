#!/usr/bin/env python3
"""A capture has stamps of whole seconds and 20,000 frames in its last one. The next rotated file begins with its last two seconds again.
The directory is ingested after each file. The repeated frames must be refused, as `seine detect` does. `control` has 8,000 frames in that second."""

from lib.base import CONTROL, T, main
from lib.clients import T0, ingest, pcap, source, up
from lib.frames import udp


def filler(second, count):
    return [(T0 + second, udp("10.1.0.1", "10.2.0.1", 999, 999, b"%d %d" % (second, n))) for n in range(count)]


def body():
    up()
    shared = filler(1, 200) + filler(2, 8_000 if CONTROL else 20_000)
    pcap("tap/1.pcap", filler(0, 100) + shared)
    ingest("-r", T + "/tap", "--more")
    pcap("tap/2.pcap", shared + filler(3, 100))
    ingest("-r", T + "/tap", "--wait")
    accepted, distinct = source("tap")["accepted"], len(shared) + 200
    return accepted != distinct and f"{accepted} frames counted of {distinct} distinct ones"


main(body)
