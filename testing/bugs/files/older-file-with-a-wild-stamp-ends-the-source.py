#!/usr/bin/env python3
"""A source has gone on from one file to a second, which still grows. The first is given again by mistake, and has gained a wild
stamp and some old frames. That run must fail and leave the source as it was, but it ends the source. What the second file gains
in the next second is then refused as `late`. In `control` the first file has gained no wild stamp."""

from lib.base import CONTROL, main
from lib.clients import T0, ingest, pcap, saved, scan, scans, up


def body():
    up()
    older, newer = scans(0, 20), scans(100, 20)

    def give(frames, *flags):
        return ingest("-r", "tap=" + pcap("tap.pcap", frames), "--wait", *flags).returncode

    assert give(older, "--more") == give(newer[:300], "--more") == 0
    code = give(older + ([] if CONTROL else scan(T0 + 3600, 9000, 1)) + scans(20, 5))
    give(newer)
    named = len(saved("--rule", "address_scan"))
    return (code, named) != (1, 40) and f"the older file exits with {code}, and {named} of 40 scanners are named"


main(body)
