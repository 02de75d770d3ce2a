#!/usr/bin/env python3
"""With no fault, a file of 56 MB in which 4,000 hosts keep reaching a listed address is ingested into keepers with disks of 100 MiB. It must wait
before the disks are full, so that a lower `--retain-alerts` can make room. Arguments: `retain` sets that from the start; `control` leaves the list out."""

import sys
import time

from lib.base import CONTROL, D, S, T, main, say, spawn, until
from lib.core import cli, status, up, verdict
from lib.load_rig import contacts, free, list_a_threat, small_disks


def body():
    up("--memory", "2GiB", "--workers", 1, "--shards", 16, *(["--retain-alerts", 1000] * ("retain" in sys.argv)))
    small_disks("100m")
    CONTROL or list_a_threat()
    file = contacts(T + "/a.pcap", 800_000, time.time() - 900_000, 1, hosts=4_000)
    ingest = spawn("ingest", S, "ingest", "--dir", D, "-r", file, "--wait")

    def run():
        before = None
        while ingest.poll() is None and before != (before := status().get("alerts")):
            until(lambda: ingest.poll() is not None, 15, 0.5)
            say("exit", ingest.poll(), "alerts", status().get("alerts"), "free MiB", free())

    run()
    say(verdict())
    if ingest.poll() is None:
        say("reshape:", cli("reshape", "--retain-alerts", 1000, t=20).returncode)
        run()
        say(verdict())
    return ingest.poll() is None and f"the file stands still for good; free MiB: {free()}"


main(body)
