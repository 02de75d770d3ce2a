#!/usr/bin/env python3
"""A quiet file's refused last frame keeps its folder from resuming the next file.

1.pcap ends with a frame after 90 s of quiet, which is refused as `future`. The ingest of 2.pcap is killed. The folder holds both, unchanged,
but is refused each time as "a different file". In `control`, the last frame comes after 30 s.
"""

from lib.base import CONTROL, D, S, T, main, spawn
from lib.clients import T0, ingest, pcap, scan, scans, source, until, up


def body():
    up()
    one, two = scans(0, 10) + scan(T0 + (30 if CONTROL else 90), 99, 1), scans(2000, 200)
    ingest("-r", "east=" + pcap("ring/1.pcap", one), "--more", "--wait")
    run = spawn(
        "run", S, "ingest", "--dir", D, "-r", "east=" + pcap("ring/2.pcap", two), "--more", "--pace", "realtime"
    )
    assert until(lambda: source("east")["accepted"] > len(one) + 100)
    run.kill(), run.wait()
    code = [ingest("-r", f"east={T}/ring", "--more", "--wait").returncode for _ in range(2)][-1]
    accepted = source("east")["accepted"]
    return accepted < len(one + two) - 1 and f"exit {code}; {accepted} of {len(one + two)} accepted"


main(body)
