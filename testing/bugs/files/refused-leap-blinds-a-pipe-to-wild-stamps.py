#!/usr/bin/env python3
"""After a pipe's leap beyond the present has been refused, one lone wild stamp moves the cluster's time for good.

The pipe brings two frames stamped 50 years ahead, which are refused. Later comes one that is 20 days ahead, and then a pause.
In `control` the first two are left out, and the lone one is refused as it should be.
"""

import subprocess as sp
import time

from lib.base import CONTROL, D, S, log, main, spawn
from lib.clients import T0, saved, scans, up
from lib.frames import HEADER, frame, records

DAY = 86_400


def wild(*times):
    return [(T0 + it, frame("10.9.9.9", "10.9.9.8", 1, 2, 16)) for it in times]


def body():
    up()
    run = spawn("run", S, "ingest", "--dir", D, "-r", "tap=-", "--wait", stdin=sp.PIPE)
    leap = [] if CONTROL else wild(50 * 365 * DAY, 50 * 365 * DAY + 1)
    run.stdin.write(HEADER)
    for frames in (scans(0, 10), leap, scans(10, 10), wild(20 * DAY), scans(20, 10)):
        run.stdin.write(records(frames)), run.stdin.flush()
        time.sleep(0.5)
    run.stdin.close()
    print("exit", run.wait(), log("run"))
    named = len(saved("--rule", "address_scan"))
    return named != 30 and f"{named} of 30 scanners named"


main(body)
