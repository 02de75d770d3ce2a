#!/usr/bin/env python3
"""Two neighbouring frames with wild stamps, the second the lower, are both refused, but with --sort one moves the time for good.

`control` leaves out --sort.
"""

from lib.base import CONTROL, main
from lib.clients import T0, ingest, pcap, saved, scan, up
from lib.frames import frame

YEAR = 365 * 86400


def body():
    up()
    first, junk = scan(T0, 1), frame("10.3.0.1", "10.3.0.2", 1, 2, 16)
    first[10:10] = [(T0 + 40 * YEAR, junk), (T0 + 20 * YEAR, junk)]
    ingest("-r", "east=" + pcap("1.pcap", first), "--wait", *([] if CONTROL else ["--sort"]))
    ingest("-r", "east=" + pcap("2.pcap", scan(T0 + 30, 2)), "--wait")
    named = {a["src_ip"] for a in saved()}
    print("named:", named)
    return len(named) != 2 and "the next file's scan is refused"


main(body)
