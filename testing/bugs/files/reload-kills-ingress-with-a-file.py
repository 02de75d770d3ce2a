#!/usr/bin/env python3
"""SIGHUP kills a live `seine ingest` that was also given a file, even one that it has finished, and the tap is then unwatched.

docs/upgrading.md says "Send SIGHUP to each live `seine ingest`", and the unit's reload does. It must start a successor, or say that it cannot
and go on. With `control` the ingress has no file."""

import signal
import time

from lib.base import CONTROL, P, say
from lib.local import wait_for_taps
from lib.operator import finish, ingest, main, scans_file, traffic, up
from lib.taps import tap


def body():
    up()
    tap("east")
    ingest("in", "east", *([] if CONTROL else ["-r", "old=" + scans_file("old", 7, 1, time.time() - 300)]))
    time.sleep(2)
    wait_for_taps("east")
    traffic(slow=False)
    time.sleep(3)
    P["in"].send_signal(signal.SIGHUP)
    time.sleep(6)
    missing, _, count = finish(5)
    say("the ingress has ended with", P["in"].poll())
    return missing and f"{len(missing)} alerts are missing, and {count['east']['uncounted']} frames are uncounted"


main(body)
