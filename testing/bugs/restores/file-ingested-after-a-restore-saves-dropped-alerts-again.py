#!/usr/bin/env python3
"""One scanner raises an alert a minute for two hours, and the log retains 20. After a backup and a restore, the same files
are ingested again. They must be refused as late, and no alert saved again. With `control` the log retains all.
With `old`, there are 120 scanners with one alert each, and the backup is of the release 6cdc6deb ($SEINE_FORMAT_6)."""

import os
import sys

from lib.base import CONTROL, T, must
from lib.frames import pcap, scan
from lib.operator import NEW, cli, install, main, refused_as_late, status, up

OLD, RESTORED = "old" in sys.argv, T + "/restored"


def minute(n):
    probes = scan(f"10.1.1.{1 + n * OLD}", 30, 30 * n)
    return [(1790000000 + n * 60 + j / 1000, probe) for j, probe in enumerate(probes)]


def body():
    up("--shards", 16, "--retain-alerts", 1000 if CONTROL else 20)
    files = [pcap(f"{T}/{n}.pcap", [f for i in range(20) for f in minute(20 * n + i)]) for n in range(6)]
    for file in files:
        must(cli("ingest", "-r", file, "--wait"))
    before = status()["alerts"]
    must(cli("backup", "--to", T + "/backup"))
    must(cli("down"))
    install(NEW)
    must(cli("restore", "--from", T + "/backup", "--memory", "512MiB", "--workers", 2, d=RESTORED))
    for file in files:
        if not refused_as_late(cli("ingest", "-r", file, "--wait", d=RESTORED)):
            return "a file from before the backup is not refused"
    again = status(RESTORED)["alerts"] - before
    return again and f"{again} of {before} alerts were saved a second time"


main(body, os.environ["SEINE_FORMAT_6"] if OLD else None)
