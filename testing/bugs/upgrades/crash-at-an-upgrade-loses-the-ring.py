#!/usr/bin/env python3
"""An ingress of the last release is killed, and 2 s later this build's is started, before the cluster is switched. It must go on in the old
ring, and the old holder must end with it. With `socket` that is a packet socket's. With `hung` the old one hangs until the new one runs.
With `control` it is reloaded by starting the new one beside it."""

import os
import signal
import sys
import time

from lib import base
from lib.base import CONTROL, S, T, holders, main, must, sh, until
from lib.live import await_sources, gaps, ingest, source, stop, traffic, up
from lib.local import cli
from lib.taps import sent, tap


def install(program):
    must(sh("cp", program, T + "/next"))
    os.rename(T + "/next", T + "/seine")


def body():
    install(os.environ["SEINE_FORMAT_8"])
    base.S = T + "/seine"
    up("--keepers", 1)
    tap("east", witness=False)
    "socket" in sys.argv and must(sh("ip", "address", "add", "192.0.2.1/32", "dev", "east"))
    old = ingest("old", "east", ring="256MiB")
    await_sources("east")
    traffic("east")
    install(S)
    time.sleep(2)
    CONTROL or old.send_signal(signal.SIGSTOP if "hung" in sys.argv else signal.SIGKILL)
    time.sleep(2)
    new = ingest("new", "east", ring="256MiB")
    time.sleep(1)
    CONTROL or old.kill()
    assert cli("down").returncode == 0 and cli("up").returncode == 0
    await_sources("east")
    stop.set()
    time.sleep(0.2)
    until(lambda: source("east")["accepted"] == sent["east"], 30, 0.2)
    east = source("east")
    new.terminate()
    if east["accepted"] != sent["east"] or gaps(east):
        return f"{east['accepted']} of {sent['east']} frames are accepted: {gaps(east)}"
    return not until(lambda: not holders(), 30, 0.2) and "a holder outlives a clean stop"


main(body)
