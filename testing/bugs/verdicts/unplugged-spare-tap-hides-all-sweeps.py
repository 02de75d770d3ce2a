#!/usr/bin/env python3
"""East is a sound two-way tap with a new ping sweep every second. The ingress also names a spare port that has no link and has never
had a frame. No sweep on east is named.
With `stop`, the spare has a link but no and its own ingress is stopped by SIGTERM.

control: the spare has a link, and its ingress stays."""

import sys
import time

from lib.base import CONTROL, main
from lib.frames import ping
from lib.live import await_sources, finish, ingest, link, send, up
from lib.taps import tap


def body():
    tap("east")
    tap("spare", witness=False)
    up("--keepers", 1)
    if not CONTROL and "stop" not in sys.argv:
        link("spare", "down")
    ingest("east", "east")
    spare = ingest("spare", "spare")
    await_sources("east", "spare")
    for n in range(1, 101):
        send("east", [ping(f"10.1.0.{n}", "10.2.0.1", 8), ping("10.2.0.1", f"10.1.0.{n}", 0)])
    time.sleep(3)

    if not CONTROL and "stop" in sys.argv:
        spare.terminate()
    for nth in range(1, 21):
        send("east", [ping(f"10.10.{nth}.1", f"10.200.{n}.9", 8) for n in range(60)])
        time.sleep(1)
    missing, extra, _ = finish()
    return missing and f"{len(missing)} of {len(finish.ref)} alerts are missing, though no frame was lost"


main(body)
