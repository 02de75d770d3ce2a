#!/usr/bin/env python3
"""docs/live-taps.md: a new ingress with another spool folder "captures and waits" for a tap that is away. docs/upgrading.md: no frame is lost.

Under the last release a tap's writer and its standby capture one interface, each with its own spool folder. The standby is stopped, the keepers are upgraded,
and a scan goes into the writer's spool. The standby starts on this release, and then the writer's successor does. The scan must be named.
With `control` the standby starts with a new folder."""

import os
import signal
import time

from lib.base import CONTROL, D, T, must, say, spawn
from lib.local import key
from lib.operator import NEW, S, alerts, cli, end, install, main, scan, status, until, up
from lib.taps import counts, send, tap


def is_named(scanner):
    return until(lambda: any(key(a)[1].startswith(scanner + " ") for a in alerts()), 10)


def start(name, program, folder, *flags):
    spawn(name, program, "ingest", "--dir", D, "-i", "east", "--ring", "96MiB", "--spool-dir", f"{T}/{folder}", *flags)
    time.sleep(3)


def body():
    old = os.environ["SEINE_FORMAT_7"]
    up("--shards", 16)
    tap("east", witness=False)
    start("writer", old, "a")
    start("standby", old, "b", "--standby")
    send("east", scan("10.1.1.1"))
    assert is_named("10.1.1.1")
    end("standby", sig=signal.SIGTERM)
    install(NEW)
    must(cli("upgrade"))
    send("east", scan("10.1.1.2"))
    time.sleep(1)
    start("standby", S, "new" if CONTROL else "b", "--standby")
    time.sleep(1)
    start("successor", S, "a")
    is_whole = is_named("10.1.1.2")
    say(counts(status(), ["east"]))
    return not is_whole and "the scan in the writer's spool was passed over"


main(body, os.environ["SEINE_FORMAT_7"])
