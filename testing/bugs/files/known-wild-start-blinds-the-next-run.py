#!/usr/bin/env python3
"""A known file that begins with two wild stamps blinds every later run on its folder to wild stamps (docs/flows.md, guarantee 1).

1.pcap begins with two frames stamped a day ahead, which the first run refuses. The next run has 2.pcap too, with two frames an hour ahead in
its middle. `detect` refuses those. The cluster accepts them, and refuses all that follows as out_of_order.
In `control` 1.pcap has no wild stamps.
"""

from lib.base import CONTROL, T, main
from lib.clients import T0, detect, ingest, pcap, saved, scan, scans, up


def body():
    up()
    pcap("caps/1.pcap", ([] if CONTROL else scan(T0 + 86400, 9000, 2)) + scans(0, 200))
    ingest("-r", f"tap={T}/caps", "--more")
    wild = scan(T0 + 3600, 9001, 2)
    pcap("caps/2.pcap", scans(200, 50) + wild + scans(250, 50))
    pcap("caps/3.pcap", scans(300, 100))
    ingest("-r", f"tap={T}/caps", "--wait")
    named, wanted = len(saved("--rule", "address_scan")), len(detect("-r", f"tap={T}/caps"))
    print(f"the cluster names {named} scanners, and detect {wanted}")
    return named != 400 and f"{named} of 400 scanners named"


main(body)
