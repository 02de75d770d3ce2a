#!/usr/bin/env python3
"""docs/operations.md: after a restore, start `seine ingest` again, "and a tap's lost frames count as `missed`".

A copy is made under 0.4.0 while a tap runs. Later all is stopped in good order, this release is installed, the copy is restored, and all
is started. The new ingress has the old one's machine and spool folder, but waits for it for ever, so no alert comes any more.
With `control` all runs on this release."""

import os
import shutil
import signal
import time

from lib.base import CONTROL, D, T, must, say
from lib.local import key
from lib.operator import NEW, alerts, cli, end, ingest, install, main, scan, sh, until, up, verdict
from lib.taps import send, tap


def is_named(scanner):
    send("east", scan(scanner))
    return until(lambda: any(key(a)[1].startswith(scanner + " ") for a in alerts()), 20)


def start(name):
    ingest(name, "east", "--spool-dir", T + "/spool")
    time.sleep(3)


def body():
    up("--shards", 16)
    tap("east")
    start("first")
    assert is_named("10.1.1.1")
    must(cli("down"))
    must(sh("cp", "-a", D + "/data", T + "/copy"))
    up()
    assert is_named("10.1.1.2")
    end("first", sig=signal.SIGTERM)
    must(cli("down"))
    install(NEW)
    shutil.rmtree(D + "/data")
    must(sh("cp", "-a", T + "/copy", D + "/data"))
    up()
    start("second")
    if not is_named("10.1.1.3"):
        say(verdict())
        return "the restarted tap sends nothing, and all alerts wait"


main(body, None if CONTROL else os.environ["SEINE_0_4"])
