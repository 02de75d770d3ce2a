#!/usr/bin/env python3
"""A source knows only its last 65,536 files. Given again, an older one counts twice if its frames lie in the source's last second.

`control` has 100 files.
"""

from lib.base import CONTROL, T, main
from lib.clients import T0, ingest, pcap, source, up
from lib.frames import frame


def body():
    up()
    count = 100 if CONTROL else 65540
    for nth in range(count):
        pcap(f"ring/{nth}.pcap", [(T0 + nth / 100_000, frame("10.7.7.7", "10.9.9.9", 40000, 7000, 16, seq=nth))])
    assert ingest("-r", f"east={T}/ring", "--more", "--wait").returncode == 0
    ingest("-r", f"east={T}/ring/0.pcap", "--more", "--wait")
    accepted = source("east")["accepted"]
    assert accepted >= count
    return accepted > count and f"{accepted} of {count} frames accepted"


main(body)
