#!/usr/bin/env python3
"""West's link is down when the operator adds north and reloads, so the old process runs on for west and stays the one that a supervisor
watches. The successor then crashes. The old process takes east back, but nothing captures north, and no supervisor sees an exit.
All alerts wait without end. With `control` west's link is up: the old process has gone, and the supervisor restarts the crashed one."""

import json
import os
import re
import signal

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.live import at, await_sources, delays, link, problems, traffic, up
from lib.local import follow
from lib.taps import tap


def body():
    def configure(*names):
        open(T + "/seine.toml", "w").write(f'[ingest]\nring = "96MiB"\ninterface = {json.dumps(names)}\n')

    def start():
        return spawn("ingest", S, "ingest", "--dir", D, "--config", T + "/seine.toml")

    up()
    tap("east", "west", "north", witness=False)
    follow()
    configure("east", "west")
    old = start()
    await_sources("east", "west")
    traffic("east", "north")
    CONTROL or link("west", "down")
    at(1)
    configure("east", "west", "north")
    old.send_signal(signal.SIGHUP)
    at(9)
    os.kill(int(re.search(r"The successor (\d+) is capturing", log("ingest"))[1]), signal.SIGKILL)
    at(10)
    if old.poll() is not None:
        start()
    at(11)
    link("west", "up")
    at(32)
    named = sum(t > 11 for t, _ in delays())
    print(log("ingest"), "old:", old.poll(), problems())
    return named < 20 and f"{named} scanners were named in the 21 s after the crash"


main(body)
