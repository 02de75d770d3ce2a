#!/usr/bin/env python3
"""docs/live-taps.md: a source with no frames to offer does not hold taps back, and one whose frames are all refused counts as idle after 13 s.

A pipe from another sensor is ingested beside a live tap, and that sensor's clock is put back by an hour. Its frames are then refused as
`out_of_order`. It is never ended, so the tap's alerts all wait for that hour. With `ahead` the clock leaps forward, and they are
refused as `future`. With `control` the pipe's frames stop instead.
"""

import contextlib
import subprocess as sp
import sys
import time

from lib.base import CONTROL, D, S, main, spawn
from lib.clients import saved, scan, until, up
from lib.frames import HEADER, frame, records
from lib.local import status
from lib.taps import veth


def body():
    up("--shards", 16)
    wire = veth("east")
    spawn("tap", S, "ingest", "--dir", D, "-i", "east", "--ring", "96MiB")
    assert until(lambda: status()["sources"])
    pipe = spawn("pipe", S, "ingest", "--dir", D, "-r", "west=-", stdin=sp.PIPE, bufsize=0)
    pipe.stdin.write(HEADER)

    def feed(seconds, back):
        end = time.time() + seconds
        while time.time() < end:
            if pipe.poll() is None and not (CONTROL and back):
                with contextlib.suppress(BrokenPipeError):  # An ingest that is ended closes its pipe before it is gone.
                    pipe.stdin.write(records([(time.time() - back, frame("10.7.0.1", "10.7.0.2", 40000, 443, 16))]))
            time.sleep(0.05)

    [wire.send(f) for _, f in scan(0, 0)]
    feed(4, 0)
    assert len(saved()) == 1, "late before the trigger"
    [wire.send(f) for _, f in scan(0, 1)]
    feed(20, -3600 if "ahead" in sys.argv else 3600)
    print(status()["problems"], status()["packets"]["refused_by_reason"])
    return len(saved()) < 2 and "a scan on the tap is not named after 20 s"


main(body)
