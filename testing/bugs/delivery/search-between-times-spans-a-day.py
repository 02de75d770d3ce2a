#!/usr/bin/env python3
"""Of two times of day that are still to come, `--since` means yesterday's and `--until` today's. So a search of four
minutes covers 24 hours. With `control`, both times have passed."""

import time

from lib.base import CONTROL, main
from lib.clients import ingest, pcap, saved, scan, up
from lib.local import cli, parse


def body():
    up("--keepers", 1)
    ingest("-r", pcap("scan.pcap", scan(time.time() - 3600, 0) + scan(time.time() - 3590, 1)), "--wait", quiet=True)
    assert saved()
    minutes = (-6, -2) if CONTROL else (2, 6)
    since, before = (time.strftime("%H:%M:%S", time.gmtime(time.time() + 60 * m)) for m in minutes)
    found = parse(cli("alerts", "--since", since, "--until", before).stdout)
    return found and f"a search from {since} to {before} finds an alert of {found[0]['timestamp']}"


main(body)
