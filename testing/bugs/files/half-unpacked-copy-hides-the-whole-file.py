#!/usr/bin/env python3
"""While `gunzip x.pcap.gz` runs, or after it was killed, a folder's whole x.pcap.gz is passed over for the partial x.pcap (F3).

docs/input.md: a compressed copy "is read once, at its longest". The rest of that file is lost for good, since the later
files move the source's time. In `control` the partial copy has another name.
"""

import gzip
import os

from lib.base import CONTROL, T, main
from lib.clients import ingest, pcap, saved, scans, up


def body():
    up()
    whole = open(pcap("caps/1.pcap", scans(0, 100)), "rb").read()
    pcap("caps/2.pcap", scans(100, 100))
    open(T + "/caps/1.pcap.gz", "wb").write(gzip.compress(whole))
    os.truncate(T + "/caps/1.pcap", 32768)
    partial = T + ("/caps/part.pcap" if CONTROL else "/caps/1.pcap")
    os.rename(T + "/caps/1.pcap", partial)
    ingest("-r", T + "/caps", "--more")
    open(partial, "wb").write(whole)
    ingest("-r", T + "/caps", "--wait")
    named = len(saved("--rule", "address_scan"))
    return named != 200 and f"{named} of 200 scanners named"


main(body)
