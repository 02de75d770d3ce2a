#!/usr/bin/env python3
"""The manual names a folder's source after the folder. Given as `.`, it is named `.`. So two taps whose folders are each ingested from within are one
source, and the second tap's frames are refused. In `control` the folders are given by their paths."""

from lib.base import CONTROL, T, main
from lib.clients import ingest, pcap, saved, scans, up
from lib.local import status


def body():
    up()
    pcap("east/1.pcap", scans(0, 2))
    pcap("west/1.pcap", scans(2, 2))
    ingest("-r", T + "/east", "-r", T + "/west", "--more")
    pcap("east/2.pcap", scans(200, 20))
    pcap("west/2.pcap", scans(100, 20))
    for tap in ("east", "west"):
        ingest("-r", f"{T}/{tap}" if CONTROL else ".", "--more", cwd=f"{T}/{tap}")
    names = sorted(source["name"] for source in status()["sources"])
    print(len(saved()), "alerts")
    return names != ["east", "west"] and f"the sources are {names}"


main(body)
