#!/usr/bin/env python3
"""The keepers' disks are full, and the cluster is idle. Its saved alerts can still be read. But each API request is a write to the alert log,
so a client that polls uses up the log's last block. The API then gives 503, and `alerts --follow` prints nothing either.
With `control` the disks are as full, but nobody asks the API."""

import subprocess as sp
import time

from lib.base import CONTROL, main
from lib.frames import pcap
from lib.record import cli, get, keepers, must, sh, up
from lib.small import scan


def body():
    for k in ("k1", "k2", "k3"):
        sh(f"mkdir data-{k}; mount -t tmpfs -o size=64M,mode=700 x data-{k}")
    up(rules=None, workers=1, flags="--shards 16")
    must("ingest", "-r", pcap("east.pcap", [(1.7e9 + i, f) for i in range(20) for f in scan(f"10.1.{i}.1")]), "--wait")
    saved = len(must("alerts").splitlines())
    for k in keepers:
        sp.run(f"cat /dev/zero > data-{k}/junk", shell=True, capture_output=True)
    codes = []
    time.sleep(8 * CONTROL)
    while not CONTROL and len(codes) < 120 and codes.count(503) < 2:
        codes.append(get("k1", "/api/alerts")[0])
    followed = len(cli("alerts", "--follow", t=4).stdout.splitlines())
    if 503 in codes or followed < saved:
        return (
            f"the API gave 503 after {codes.count(200)} requests, and a follower then got {followed} of {saved} alerts"
        )


main(body)
