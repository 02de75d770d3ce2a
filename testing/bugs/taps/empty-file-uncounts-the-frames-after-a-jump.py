#!/usr/bin/env python3
"""A rotated file ends with a scan, 11 h after its other frames, so `ingest` refuses those 30 as `future`. The link is quiet again, and its last
file has only a header. That run exits with 0, and takes the refusal back without accepting the frames. They are in no count, and in no gap.

With `control` the source is sealed with no such file."""

from lib.base import CONTROL, T, main, say
from lib.frames import pcap, scan, udp
from lib.local import cli, source, up

EVENING = 1_700_000_000


def body():
    up("--keepers", 1)
    chatter = [(EVENING + i / 100, udp("10.1.1.1", "10.2.2.2", 4000, 7, b"%d" % i)) for i in range(2_000)]
    tail = [(EVENING + 40_000 + i / 1000, f) for i, f in enumerate(scan("10.66.0.1"))]
    assert cli("ingest", "-r", "east=" + pcap(T + "/1.pcap", chatter + tail), "--more").returncode == 3
    last = cli("seal", "east") if CONTROL else cli("ingest", "-r", "east=" + pcap(T + "/2.pcap", []), "--wait")
    say(last.returncode, last.stderr, east := source("east"))
    uncounted = 2_030 - east["accepted"] - east["refused"]
    return uncounted and f"{uncounted} frames are in no count"


main(body)
