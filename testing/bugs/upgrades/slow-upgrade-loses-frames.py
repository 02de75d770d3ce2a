#!/usr/bin/env python3
"""The cluster is switched from the last release to $SEINE, and is away for 5 s in between. The live ingress was not reloaded, so it starts its
successor by itself, which the manual allows. No frame may be lost. But the old process stops capturing as soon as the successor's
lock file shows, which is before the successor captures. With `control` the ingress is reloaded before the cluster goes down."""

import os
import shutil
import signal
import sys
import time

from lib import base
from lib.base import CONTROL, S, T, log, main
from lib.live import at, await_sources, finish, ingest, now, traffic, up
from lib.local import cli
from lib.taps import tap


def install(program):
    shutil.copy(program, T + "/next")
    os.rename(T + "/next", T + "/seine")


def body():
    names = [f"tap{k}" for k in range(next((int(a) for a in sys.argv[1:] if a.isdigit()), 6))]
    install(os.environ["SEINE_FORMAT_7"])
    base.S = T + "/seine"
    up()
    tap(*names)
    old = ingest("ingest", *names)
    await_sources(*names)
    traffic(*names)
    at(3)
    if CONTROL:
        install(S)
        old.send_signal(signal.SIGHUP)
        while "is capturing" not in log("ingest") and now() < 30:
            time.sleep(0.1)
    assert cli("down").returncode == 0
    install(S)
    time.sleep(5)
    assert cli("up").returncode == 0
    at(now() + 15)
    assert old.poll() is not None, "the old ingress still runs"
    missing, extra, count = finish()
    lost = {n: c["sent"] - c["accepted"] for n, c in count.items() if c["sent"] != c["accepted"]}
    return [b for b in (lost and f"frames were lost: {lost}", missing and f"{len(missing)} alerts are missing") if b]


main(body)
