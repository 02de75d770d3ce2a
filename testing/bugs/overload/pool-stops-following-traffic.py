#!/usr/bin/env python3
"""On one machine, a ranged pool never grows again after Ctrl-C on `seine restart`, or (`reinstall`) after the same program is installed again.

The first kills the supervisor and does not start another. After the second, the supervisor runs "seine (deleted)". With `control` neither happens."""

import signal
import sys
import time

from lib.base import CONTROL, D, must, spawn
from lib.operator import NEW, S, cli, end, install, main, status, until, up, verdict


def body():
    up("--workers", "2..24", "--tune", "worker_packets_per_s=1000")
    if CONTROL:
        must(cli("restart"))
    elif "reinstall" in sys.argv:
        install(NEW)
    else:
        spawn("restart", S, "restart", "--dir", D)
        time.sleep(0.5)
        end("restart", sig=signal.SIGINT)
    spawn("in", S, "ingest", "--dir", D, "-r", "gen:rate=18k,seconds=40", "--pace", "realtime")
    if not until(lambda: status().get("workers", 0) >= 16, 30):
        return "after 30 s: " + verdict()


main(body)
