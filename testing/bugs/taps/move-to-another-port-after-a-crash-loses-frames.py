#!/usr/bin/env python3
"""An ingress crashes, and 3 s later the tap goes on from a second port of that machine, with the same spool folder. The first port's ring has
the frames in between, so none may be lost, and its holder must end. With `control` it goes on from the first port."""

import time

from lib.base import CONTROL, holders, main, until
from lib.live import await_sources, finish, gaps, ingest, source, traffic, up
from lib.taps import tap


def body():
    up("--keepers", 1)
    tap("east")
    tap("spare", witness=False)
    first = ingest("first", "east")
    await_sources("east")
    traffic("east", copies={"east": ["spare"]})
    time.sleep(3)
    first.kill()
    time.sleep(3)
    ingest("second", "east" if CONTROL else "east=spare")
    until(lambda: source("east").get("promised_ns", 0) > (time.time() - 1) * 1e9, 40, 0.2)
    time.sleep(3)
    missing, extra, count = finish()
    east = count["east"]
    is_whole = east["accepted"] == east["sent"] and not (missing or extra) and len(holders()) == 1
    return (
        not is_whole and f"{len(missing)} alerts are missing, {len(holders())} holders: {east}, {gaps(source('east'))}"
    )


main(body)
