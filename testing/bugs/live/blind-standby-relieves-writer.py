#!/usr/bin/env python3
"""The only tap has a standby whose link is down, so that it captures nothing. The writer is paused for 11.7 s, which must lose nothing
(L2). But control gives the source to the blind standby. The writer returns with every frame in its ring, is told that it has been
relieved, throws them away and exits. As under the shipped unit, it is started again after 1 s. With `control` there is no standby."""

import signal
import time

from lib.base import CONTROL, T, main
from lib.live import at, await_sources, finish, ingest, link, traffic, up
from lib.taps import tap


def body():
    up()
    tap("east")
    tap("copy", witness=False)
    link("copy", "down")
    writer = ingest("writer", "east")
    await_sources("east")
    if not CONTROL:
        ingest("standby", "east=copy", flags=["--standby", "--spool-dir", T + "/elsewhere"])
        time.sleep(2)
    traffic("east")
    at(2)
    writer.send_signal(signal.SIGSTOP)
    at(13.7)
    writer.send_signal(signal.SIGCONT)
    at(16)
    print("the writer:", "runs" if writer.poll() is None else f"exited with {writer.poll()}")
    if writer.poll() is not None:
        ingest("writer", "east")
    at(26)
    missing, extra, count = finish()
    lost = count["east"]["sent"] - count["east"]["accepted"]
    return [
        b
        for b in (
            lost and f"{lost} frames are lost, and {count['east']['uncounted']} of them are in no count",
            missing and f"{len(missing)} alerts are missing",
        )
        if b
    ]


main(body)
