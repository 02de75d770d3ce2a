#!/usr/bin/env python3
"""Two captures are sound and each in order. One has frames from January and, after a pause, from April. The other is from January.
Joined by `cat`, or in one folder, `--sort` takes the second capture for the first one's return from a leap, and refuses all of
April as `future`. In `control` they are joined the other way round."""

from pathlib import Path

from lib.base import CONTROL, T, main
from lib.clients import ingest, pcap, saved, scans, up

DAY = 86400


def earlier(days, frames):
    return [(t - days * DAY, frame) for t, frame in frames]


def body():
    up()
    both = [
        pcap("a", earlier(200, scans(0, 100)) + earlier(110, scans(100, 30))),
        pcap("b", earlier(199, scans(200, 100))),
    ]
    Path(T, "joined").write_bytes(b"".join(Path(it).read_bytes() for it in both[:: -1 if CONTROL else 1]))
    ingest("-r", T + "/joined", "--sort", "--wait")
    named = len({it["src_ip"] for it in saved("--rule", "address_scan") if it["src_ip"].startswith("10.1.")})
    return named != 230 and f"{named} of 230 scanners named"


main(body)
