#!/usr/bin/env python3
"""The writer is reloaded with SIGHUP, and its successor captures the same interface, so no frame may be lost. But the
source also has a standby on another copy of the mirror. Control gives the source to that standby for the moment in which the successor
is not yet ready, and then takes it back. The mirror shows each frame twice, as one of both directions of a switch does, so each of
these two needless takeovers gives up 2.25 s. With `control` there is no standby."""

import os
import random
import re
import signal
import time

from lib.base import CONTROL, T, log, main
from lib.live import at, await_sources, finish, ingest, now, source, traffic, up
from lib.taps import tap


def body():
    up()
    tap("east")
    tap("copy", witness=False)
    old = ingest("writer", "east")
    await_sources("east")
    if not CONTROL:
        ingest("standby", "east=copy", flags=["--standby", "--spool-dir", T + "/elsewhere"])
    traffic("east", copies={"east": ["east", "copy", "copy"]})
    at(6)
    pid = old.pid
    for k in range(12):
        os.kill(pid, signal.SIGHUP)
        while len(went := re.findall(r"The successor (\d+) goes on", log("writer"))) <= k:
            time.sleep(0.1)
            assert now() < 170, "the old process still runs"
        pid = int(went[-1])
        time.sleep(6 + random.random())
        if source("east")["blind_spans"]:
            break
    print(k + 1, "reloads")
    at(now() + 5)
    missing, extra, count = finish()
    lost = count["east"]["sent"] - count["east"]["accepted"]
    return [b for b in (lost and f"{lost} frames are lost", missing and f"{len(missing)} alerts are missing") if b]


main(body)
