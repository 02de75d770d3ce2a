#!/usr/bin/env python3
"""With --sort, a killed ingest of a ring cannot be resumed once the ring has lost its oldest file (F5; K24).

2.pcap's first frame is 5 ms before 1.pcap's last, which is why one sorts. The run is killed in 2.pcap, and 1.pcap is deleted.
Every later run is refused as "a different file". In `control` the two files do not interleave.
"""

import os

from lib.base import CONTROL, D, S, T, main, spawn
from lib.clients import ingest, pcap, scans, source, until, up


def body():
    up()
    wire = scans(0, 200)
    if not CONTROL:
        wire.insert(300, wire.pop(294))
    pcap("ring/1.pcap", wire[:300]), pcap("ring/2.pcap", wire[300:])
    given = ["-r", f"east={T}/ring", "--sort", "--more"]
    run = spawn("run", S, "ingest", "--dir", D, *given, "--pace", "realtime")
    assert until(lambda: status_accepted() > 600)
    run.kill(), run.wait()
    os.remove(T + "/ring/1.pcap")
    code = [ingest(*given, "--wait").returncode for _ in range(2)][-1]
    return status_accepted() != len(wire) and f"exit {code}; {status_accepted()} of {len(wire)} accepted"


def status_accepted():
    try:
        return source("east")["accepted"]
    except StopIteration:
        return 0


main(body)
