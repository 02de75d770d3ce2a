#!/usr/bin/env python3
"""docs/live-taps.md: when a tap starts, time stands "for up to 0.5 s". A healthy cluster's alerts come within 2 s, and within 15 s in a recovery.

One tap runs throughout. Sixteen others have ended on SIGTERM, and are started again a second apart. The first tap's alerts wait until the last
has started. With `control` the sixteen have never run before."""

import time

from lib.base import CONTROL, main, say
from lib.live import await_sources, delays, ingest, traffic, up
from lib.local import follow
from lib.taps import tap

OTHERS = [f"t{i}" for i in range(16)]


def body():
    up("--shards", 16)
    follow()
    tap("east", *OTHERS, witness=False)
    ingest("east", "east")
    await_sources("east")
    if not CONTROL:
        first = ingest("first", *OTHERS, ring="8MiB")
        await_sources(*OTHERS)
        first.terminate()
        assert first.wait(20) == 0
    traffic("east", filler=1)
    time.sleep(3)
    for name in OTHERS:
        ingest(name, name, ring="8MiB")
        time.sleep(1)
    time.sleep(4)
    say(delays()[::3])
    worst = max(delay for _, delay in delays())
    return worst > 5 and f"an alert of the running tap came after {worst} s"


main(body)
