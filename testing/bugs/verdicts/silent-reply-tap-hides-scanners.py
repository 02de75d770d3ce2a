#!/usr/bin/env python3
"""Requests pass east and answers west. While west has nothing to carry, five scanners that forge their ACKs go unnamed, though no frame is lost.
With `control`, west stays busy."""

import sys
import time

from lib.base import main, stop
from lib.frames import frame
from lib.known import at, finish, ingest, traffic, up
from lib.local import wait_for_taps
from lib.taps import send, tap


def body():
    up("--memory", "512MiB")
    tap("east", "west")
    ingest("east", "east")
    ingest("west", "west")
    time.sleep(2)
    wait_for_taps("east", "west")
    traffic("east", "west", every=0.2)
    at(6)
    if "control" not in sys.argv:
        stop.set()
    time.sleep(2)
    for k in range(5):
        scanner, targets = f"10.9.{k}.1", [f"10.202.{j}.9" for j in range(100)]
        send(
            "east",
            [f for to in targets for f in (frame(scanner, to, 41000, 23, 2), frame(scanner, to, 41000, 23, 16, 2, 6))],
        )
        time.sleep(0.5)
    time.sleep(2)
    missing, extra, _ = finish()
    return (missing or extra) and f"{len(missing)} missing, {len(extra)} extra"


main(body)
