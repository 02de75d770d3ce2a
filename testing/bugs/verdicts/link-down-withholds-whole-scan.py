#!/usr/bin/env python3
"""A tap's link goes down for a second, just after a scan. All of the scan's frames were accepted, but their events are withheld
and it is never named. With `control`, the link stays up."""

import time

from lib.base import CONTROL, main
from lib.live import await_sources, finish, ingest, link, scan, send, up
from lib.taps import tap


def body():
    up()
    tap("east")
    ingest("east", "east")
    await_sources("east")
    send("east", scan("10.1.0.1"))
    time.sleep(0.3)
    if not CONTROL:
        link("east", "down")
    time.sleep(1.5)
    link("east", "up")
    missing, _, count = finish(3)
    assert count["east"]["accepted"] == count["east"]["sent"]
    return missing and f"{missing} missing, with every frame accepted"


main(body)
