#!/usr/bin/env python3
"""docs/live-taps.md: "a tap that has ended on SIGTERM is not waited for".

An ingress is stopped. About a second later, as its capture ends, another starts and at once exits with 1, since one of its interfaces is misspelt.
The old one takes it for a successor and exits with 0. Nobody ends the source, and the other tap's alerts stop until a seal.
With `control` the second starts after the first has exited."""

import time

from lib.base import CONTROL, main, until
from lib.live import await_sources, delays, ingest, now, problems, source, traffic, up
from lib.local import follow
from lib.taps import tap


def body():
    up("--shards", 16)
    tap("east", "west", witness=False)
    ingest("west", "west")
    follow()
    traffic("west")
    for delay in (1.0, 1.05, 0.98, 1.02, 0.96, 1.08, 0.94, 1.0, 1.04, 1.12):
        old = ingest("old", "east", ring="16MiB")
        await_sources("east", "west")
        old.terminate()
        old.wait() if CONTROL else time.sleep(delay)
        new = ingest("new", "east", "wset", ring="16MiB")
        assert (old.wait(20), new.wait(20)) == (0, 1)
        if not until(lambda: source("east")["standing"] == "ended", 1, 0.1):
            break
    ended = now()
    if not until(lambda: any(at > ended for at, _ in delays()), 16, 0.2):
        return f"no alert in the 16 s since both exited: {problems()}"


main(body)
