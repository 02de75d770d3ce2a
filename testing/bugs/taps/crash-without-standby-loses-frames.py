#!/usr/bin/env python3
"""A tap's only ingress is killed and started again. A scan in between is counted as missed, and never named.
With `outage`, the keepers are down and the scan comes just before the kill: it was captured, but had not reached the disk.
With `control`, the scan comes in such an outage, 2.5 s before the kill."""

import sys
import time

from lib.base import CONTROL, main
from lib.live import await_sources, finish, ingest, keepers, scan, send, up
from lib.local import sig, start
from lib.taps import tap


def body():
    up()
    tap("east")
    first = ingest("first", "east")
    await_sources("east")
    in_outage = CONTROL or "outage" in sys.argv
    send("east", scan("10.1.0.1"))
    time.sleep(1.5)
    if in_outage:
        sig("KILL", *keepers())
        send("east", scan("10.1.0.2"))
        time.sleep(2.5 if CONTROL else 0.3)
    first.kill()
    first.wait()
    if in_outage:
        start(*keepers())
    else:
        send("east", scan("10.1.0.2"))
    ingest("second", "east")
    await_sources("east")
    send("east", scan("10.1.0.3"))
    missing, _, count = finish(2)
    return missing and f"{missing} missing: {count['east']}"


main(body)
