#!/usr/bin/env python3
"""`ingest --more` of two sources never returns if one's file ends well before the other's, so a loop of such runs hangs.

east's folder ends 1 s in. west's goes on for 40 s at 100,000 frames a second. east then waits for its next file and holds time, and
west waits for credit, which only east's next file would free. That file is put in the folder after 5 s, but only the next run would list it.
The run must return, or take the new file. `control` has east's next file there from the start.
"""

import time

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.clients import T0, pcap, scans, source, until, up
from lib.local import status


def body():
    up()
    pcap("east/a.pcap", scans(0, 20))

    def later():
        return pcap("east/b.pcap", scans(20, 800))

    if CONTROL:
        later()
    p = spawn(
        "run",
        S,
        "ingest",
        "--dir",
        D,
        "-r",
        f"east={T}/east",
        "-r",
        f"west=gen:rate=100k,seconds=40,taps=1,start={T0}",
        "--more",
    )
    time.sleep(5)
    later()
    has_returned = until(lambda: p.poll() is not None, 30)
    before = source("west")["accepted"]
    time.sleep(3)
    st = status()
    print(
        f"exit {p.poll()}; {log('run').strip()}\n{[(s['name'], s['standing'], s['accepted']) for s in st['sources']]}\n{st['problems']}"
    )
    assert has_returned or source("west")["accepted"] == before, "it is only slow"
    return not has_returned and f"it stands at {before} frames of west after 35 s"


main(body)
