#!/usr/bin/env python3
"""docs/live-taps.md: the wait for a tap ends when "a new ingress starts with the same spool folder". No restore is involved.

A machine with 0.4.0 loses its power. The ingress starts again while the keepers are still down, and deletes the lock of the one before. The
operator then upgrades as docs/upgrading.md says. The new ingress cannot show that the last writer is dead, so all alerts wait until `seine seal`.
With `control` the ingress does not crash. With `old` there is no upgrade, and with `new` all runs on this release."""

import os
import signal
import sys
import time

from lib.base import CONTROL, must, say
from lib.local import key
from lib.operator import NEW, alerts, cli, end, ingest, install, main, scan, until, up, verdict
from lib.taps import send, tap


def is_named(scanner):
    send("east", scan(scanner))
    return until(lambda: any(key(a)[1].startswith(scanner + " ") for a in alerts()), 20)


def start():
    ingest("ingress")
    time.sleep(2)


def body():
    up("--shards", 16)
    tap("east", witness=False)
    start()
    assert is_named("10.1.1.1")
    must(cli("down"))
    if not CONTROL:
        end("ingress")
        start()
    if "old" not in sys.argv:
        end("ingress", sig=signal.SIGTERM)
        install(NEW)
        start()
    must(cli("upgrade"))
    if not is_named("10.1.1.2"):
        say(verdict())
        return "the tap sends nothing, and all alerts wait"


main(body, None if "new" in sys.argv else os.environ["SEINE_0_4"])
