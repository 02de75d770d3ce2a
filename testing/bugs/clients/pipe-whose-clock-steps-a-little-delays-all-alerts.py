#!/usr/bin/env python3
"""A pipe whose sensor's clock is put back by 8 s makes every alert of a live tap 9 s late, for as long as it runs.

Its frames are refused for 7 s, too short for it to be ended, and are then accepted 8 s behind the tap. A scan on the tap, 15 s after the step,
must be named within 4 s. With `control` the clock stays as it is."""

import subprocess as sp
import threading
import time

from lib.base import CONTROL, D, S, main, spawn
from lib.clients import saved, scan, until, up
from lib.frames import HEADER, frame, records
from lib.local import status
from lib.taps import veth


def body():
    up("--shards", 8)
    wire = veth("east")
    spawn("tap", S, "ingest", "--dir", D, "-i", "east", "--ring", "96MiB")
    assert until(lambda: status()["sources"])
    pipe = spawn("pipe", S, "ingest", "--dir", D, "-r", "west=-", stdin=sp.PIPE, bufsize=0)
    pipe.stdin.write(HEADER)
    step_at = time.time() + 3

    def feed():
        while pipe.poll() is None:
            back = 8 * (time.time() > step_at and not CONTROL)
            pipe.stdin.write(records([(time.time() - back, frame("10.7.0.1", "10.7.0.2", 40000, 443, 16))]))
            time.sleep(0.05)

    threading.Thread(target=feed, daemon=True).start()
    time.sleep(18)
    [wire.send(f) for _, f in scan(0, 0)]
    return not until(saved, 4) and f"the scan is not named after 4 s: {status()['problems']}"


main(body)
