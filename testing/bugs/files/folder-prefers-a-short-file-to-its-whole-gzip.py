#!/usr/bin/env python3
"""Beside a whole x.pcap.gz, a shorter x.pcap (from a gunzip that is under way or was killed) is read in its stead.

docs/input.md says that a file is read "at its longest". In `control` the short one has another name.
"""

import gzip

from lib.base import CONTROL, T, main
from lib.clients import detect, pcap, scans
from lib.frames import HEADER, records


def body():
    pcap("caps/y.pcap" if CONTROL else "caps/x.pcap", scans(0, 10))
    open(T + "/caps/x.pcap.gz", "wb").write(gzip.compress(HEADER + records(scans(0, 40))))
    named = len(detect("-r", T + "/caps"))
    return named != 40 and f"{named} of 40 scanners named"


main(body)
