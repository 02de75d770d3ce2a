#!/usr/bin/env python3
"""A first forwarder does not start beside `eve-20270107.json`, an export by `seine alerts`, and advises skipping its alerts.

With `second`, that file is instead another forwarder's, `site/eve-2.json`. In `control` it is named `copy.json`.
"""

import os
import sys

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.clients import EVE, forward, ingest, pcap, scans, until, up
from lib.local import cli


def has_all(path):
    return until(lambda: os.path.exists(path) and len(open(path).readlines()) == 20, 5)


def body():
    up()
    ingest("-r", pcap("scans", scans(0, 20)), "--wait")
    if "second" in sys.argv:
        os.mkdir(T + "/log/site")
        path = T + "/log/site/" + ("copy.json" if CONTROL else "eve-2.json")
        spawn("second", S, "forward", "--dir", D, "--to", path)
        assert has_all(path)
    else:
        open(T + "/log/" + ("copy.json" if CONTROL else "eve-20270107.json"), "w").write(cli("alerts").stdout)
    forward()
    return not has_all(EVE) and log("forward").strip()


main(body)
