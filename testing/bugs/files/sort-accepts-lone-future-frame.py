#!/usr/bin/env python3
"""With --sort, one frame with a wild stamp is accepted, and takes the cluster's time with it for good.

A capture has one frame stamped ten years ahead. It must be refused as `future` "with no other effect". --sort moves it to
the end, where nothing refuses it. Every later capture, of any source, is then refused whole. `control` leaves --sort out.
"""

from lib.base import CONTROL, main
from lib.clients import T0, detect, ingest, pcap, saved, scans, up
from lib.local import key


def body():
    up()
    frames = scans(0, 100)
    frames.insert(1500, (T0 + 10 * 365 * 86400, frames[1500][1]))
    a, b, c = pcap("monday.pcap", frames), pcap("tuesday.pcap", scans(2000, 100)), pcap("west.pcap", scans(4000, 100))
    ingest("-r", "east=" + a, "--wait", *([] if CONTROL else ["--sort"]))
    ingest("-r", "east=" + b, "--wait")
    ingest("-r", "west=" + c, "--wait")
    want = {key(x) for f in (a, b, c) for x in detect("-r", f)}
    got = {key(x) for x in saved()}
    assert len(want) >= 300
    print(f"reference {len(want)}, log {len(got)}")
    return want - got and f"{len(want - got)} of {len(want)} alerts are missing"


main(body)
