#!/usr/bin/env python3
"""A tap's ingress is restarted, and stopped again while the keepers are down. Its receipt must not step back.
With `control` the keepers stay up."""

import json
import time

from lib.base import CONTROL, main, say
from lib.record import ingest, keepers, procs, sig, start, tap, until, up
from lib.small import scanners, source


def stop():
    sig("TERM", "e")
    code = procs["e"].wait(30)
    accepted = json.load(open("e.receipt"))["sources"][0]["accepted"]
    say("exit", code, "accepted", accepted)
    return accepted


def body():
    up(rules=None)
    tap("east", witness=False)
    ingest("e", "east")
    scanners("east", 1, every=0.1)
    until(lambda: source("east").get("accepted"), 20, "frames")
    before = stop()
    CONTROL or sig("KILL", *keepers)
    start("e")
    time.sleep(2)
    after = stop()
    return after < before and f"the receipt went from {before} accepted frames to {after}"


main(body)
