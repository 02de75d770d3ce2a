#!/usr/bin/env python3
"""Two taps' files of the same minute are ingested one after the other. All of the second is refused as `late`, with no overload,
and its alerts are missing.

`control` gives both to one ingest.
"""

from lib.base import CONTROL, main
from lib.clients import T0, detect, ingest, pcap, saved, scan, up
from lib.local import key


def body():
    up()
    east = ["-r", pcap("east.pcap", scan(T0, 0) + scan(T0 + 30, 1))]
    west = ["-r", pcap("west.pcap", scan(T0 + 10, 2) + scan(T0 + 20, 3))]
    for flags in [east + west] if CONTROL else [east, west]:
        ingest(*flags, "--wait")
    missing = set(map(key, detect(*east, *west))) - set(map(key, saved()))
    return missing and f"missing: {sorted(missing)}"


main(body)
