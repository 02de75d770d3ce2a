#!/usr/bin/env python3
"""docs/live-taps.md: a paused ingress loses nothing, and a new one with another spool folder "captures and waits".

A tap's standby is stopped before a restore. The restored cluster runs with the writer alone. The writer is paused, a scan passes, and the standby is started.
It must wait for the writer, although its spool folder notes a session of the lost history.
With `control` the standby starts with a new folder."""

import os
import shutil
import signal
import time

from lib.base import CONTROL, P, T, must, say
from lib.local import key
from lib.operator import alerts, end, ingest, init, keeper, main, ready, scan, sh, status, until, worker
from lib.taps import counts, send, tap

KEEPERS = ["k1", "k2", "k3"]


def start():
    for k in KEEPERS:
        keeper(k)
    ready()


def capture(name, folder, *flags):
    ingest(name, "east", "--spool-dir", f"{T}/{folder}", *flags)
    assert until(lambda: any(s["standing"] == "open" for s in status()["sources"]))
    time.sleep(1.5)


def is_named(scanner):
    return until(lambda: any(key(a)[1].startswith(scanner + " ") for a in alerts()), 6)


def body():
    init()
    tap("east", witness=False)
    worker("w")
    start()
    end(*KEEPERS)
    must(sh("cp", "-a", T + "/data", T + "/copy"))
    start()
    capture("writer", "a")
    end("writer", sig=signal.SIGTERM)
    capture("writer", "a")
    capture("standby", "b", "--standby")
    end("standby", "writer", sig=signal.SIGTERM)

    end(*KEEPERS)
    shutil.rmtree(T + "/data")
    os.rename(T + "/copy", T + "/data")
    start()
    capture("writer", "a")
    send("east", scan("10.1.1.1"))
    assert is_named("10.1.1.1")

    P["writer"].send_signal(signal.SIGSTOP)
    send("east", scan("10.1.1.2"))
    time.sleep(2.5)
    capture("standby", "new" if CONTROL else "b", "--standby")
    time.sleep(3)
    P["writer"].send_signal(signal.SIGCONT)
    is_whole = is_named("10.1.1.2")
    say(counts(status(), ["east"]))
    return not is_whole and "the scan in the paused writer's ring was passed over"


main(body)
