#!/usr/bin/env python3
"""On a quiet link, `ingest --more` refuses a capture's newest frame for good, though the next frames bear it out.

A dark address gets one SYN every 90 s, and a rule names a client at its fifth. The growing capture is ingested after each frame,
as by cron. Each frame is refused as `future`, and is passed over as known once the file has grown. `seine detect` on the same
file refuses at most the very last. With `rotated`, there is a file for each frame, given one by one, and only one gap is over 60 s: the source's
time never moves again, so all later frames go, though they are 30 s apart.
`control` ingests the same frames once, at the end.
"""

import sys

from lib.base import CONTROL, T, main
from lib.clients import T0, detect, ingest, pcap, saved, source, up
from lib.frames import frame
from lib.local import key

ROTATED = "rotated" in sys.argv


def body():
    open(T + "/r.seine", "w").write(
        "rule knocks {\n param window = 1h\n table seen[addr]: counter within window\n"
        " on flow_started { seen[client].add()\n if seen[client].count >= 5 { alert client } }\n}\n"
    )
    rules = ["--rules", T + "/r.seine"]
    up(*rules)
    times = [0, *range(90, 330, 30)] if ROTATED else list(range(0, 810, 90))
    frames = [(T0 + t, frame("10.1.0.1", "10.200.0.9", 40000 + i, 23, 2)) for i, t in enumerate(times)]
    path = T + ("/ring" if ROTATED else "/dark.pcap")
    for n in range(1, len(frames) + 1):
        new = pcap(f"ring/{n}.pcap", frames[n - 1 : n]) if ROTATED else pcap("dark.pcap", frames[:n])
        if not CONTROL:
            ingest("-r", "dark=" + new, "--more", quiet=n != 3)
    ingest("-r", "dark=" + path, "--wait")
    want, got = [key(a) for a in detect("-r", path, *rules)], [key(a) for a in saved()]
    dark = source("dark")
    print(f"accepted {dark['accepted']}, refused {dark['refused']}; reference {want}, log {got}")
    assert want
    return got != want and "the reference's alert is missing"


main(body)
