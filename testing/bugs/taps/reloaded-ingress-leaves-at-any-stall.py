#!/usr/bin/env python3
"""Between a reload and the switch of builds, any stall of 4 s makes the old ingress exit with 0, though its successor is still refused.

The cluster runs $SEINE. Another build ($SEINE_FORMAT_7) is installed and one of two taps is reloaded, which is step 2 of docs/upgrading.md. The
keepers stand still for 6 s. The switch is then put off, and $SEINE is installed again. With `control` there is no stall."""

import os
import signal
import time

from lib.base import CONTROL, P, log, say
from lib.local import wait_for_taps
from lib.operator import NEW, finish, found, ingest, init, install, keeper, main, ready, traffic, until, worker
from lib.taps import tap


def body():
    init(3)
    install(NEW)
    found("--again")
    KS = ("k1", "k2", "k3")
    [keeper(k) for k in KS]
    worker("w1")
    ready()  # The folders are of the last release, so both builds read them.
    tap("east", "west")
    old = ingest("east")
    ingest("west", "west")
    time.sleep(2)
    wait_for_taps("east", "west")
    traffic(slow=False)
    time.sleep(1)
    install(os.environ["SEINE_FORMAT_7"])
    old.send_signal(signal.SIGHUP)
    assert until(lambda: "is capturing" in log("east"), 10)
    time.sleep(1)
    keepers = [] if CONTROL else [P[k].pid for k in KS]
    [os.kill(k, signal.SIGSTOP) for k in keepers]
    time.sleep(6)
    [os.kill(k, signal.SIGCONT) for k in keepers]
    time.sleep(20)
    say("the old ingress's exit:", old.poll())
    install(NEW)
    time.sleep(6)
    missing, extra, count = finish(5, only=["address_scan"])
    if missing or count["east"]["accepted"] != count["east"]["sent"]:
        return f"{len(missing)} alerts missing; {count['east']}"


main(body, os.environ["SEINE_FORMAT_7"])
