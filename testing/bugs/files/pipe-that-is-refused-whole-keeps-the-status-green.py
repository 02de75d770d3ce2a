#!/usr/bin/env python3
"""docs/monitoring.md: `keeping_up` is false if alerts may be missing, and whatever costs alerts is a named problem.

The cluster's one source is a pipe from a sensor whose clock is put back by an hour. Every further frame is refused as `out_of_order`, so
nothing is watched, but the status lists no problem, and the running ingest says nothing. With `control` the clock stays as it is.
"""

import subprocess as sp
import time

from lib.base import CONTROL, D, S, log, main, spawn
from lib.clients import scan, up
from lib.frames import HEADER, records
from lib.local import status


def body():
    up("--shards", 16)
    pipe = spawn("pipe", S, "ingest", "--dir", D, "-r", "west=-", stdin=sp.PIPE, bufsize=0)
    pipe.stdin.write(HEADER)
    for n in range(80):
        pipe.stdin.write(records(scan(time.time() - (0 if CONTROL or n < 20 else 3600), n)))
        time.sleep(0.1)
    now = status()
    refused = now["packets"]["refused"]
    print(f"{now['alerts']} alerts for 80 scanners, problems: {now['problems']}, the ingest says: {log('pipe')!r}")
    return refused and now["keeping_up"] and f"it is keeping up, with the last {refused} frames refused"


main(body)
