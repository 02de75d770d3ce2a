#!/usr/bin/env python3
"""A tap has frames refused once, under its first ingress. Later ingresses refuse nothing, so each must exit with 0 when it is relieved.
With `control`, no frame is ever refused."""

import time

from lib.base import CONTROL, main
from lib.record import cut, ingest, links, procs, tap, until, up
from lib.small import scanners, source


def body():
    up(rules=None, flags="--tune leave_source_after_ms=3000")
    tap("east", "west", witness=False)
    ingest("e1", "east")
    ingest("west", "west")
    until(lambda: source("east") and source("west"), 20, "sources")
    scanners("east", 1)
    time.sleep(2)
    if not CONTROL:
        cure = cut(links("e1"))
        time.sleep(6)
        cure()
        time.sleep(5)
        assert source("east")["refused"]
    ingest("e2", "east")
    procs["e1"].wait(20)
    before = source("east")["refused"]
    time.sleep(3)
    ingest("e3", "east")
    code = procs["e2"].wait(20)
    assert source("east")["refused"] == before
    return code and f"the second ingress refused nothing, and exited with {code}"


main(body)
