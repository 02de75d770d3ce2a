#!/usr/bin/env python3
"""A second forwarder reaches the first one's file through a link to a link, or with `hard` through a hard link. It is not turned
away, and alerts are written twice or the first one stops. In `control` it comes through one symbolic link."""

import os
import sys
import time

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.clients import EVE, forward, forwarded, ingest, pcap, scans, until, up


def body():
    up()
    first = forward()
    assert until(lambda: os.path.exists(EVE))
    os.symlink(EVE, T + "/current.json")
    if "hard" in sys.argv:
        os.link(EVE, T + "/other.json")
    else:
        os.symlink(EVE if CONTROL else T + "/current.json", T + "/other.json")
    second = spawn("second", S, "forward", "--dir", D, "--to", T + "/other.json")
    time.sleep(1)
    for nth in range(5):
        ingest("-r", f"tap{nth}=" + pcap("a.pcap", scans(nth * 1000, 40)), "--wait", quiet=True)
    time.sleep(2)
    lines = forwarded()["eve.json"]
    print(first.poll(), second.poll(), log("forward")[-300:], log("second")[-300:])
    return (second.poll() is None or lines != list(range(len(lines)))) and (
        f"the second forwarder was let in, and the file has {len(lines)} lines for {len(set(lines))} alerts"
    )


main(body)
