#!/usr/bin/env python3
"""docs/operations.md: after a restore, start `seine ingest` again, "and a tap's lost frames count as `missed`".

A copy is made under 0.4.0 while a tap runs. Later all is stopped in good order, this release is installed, the copy is restored, and all
is started. The new ingress has the old one's machine and spool folder, and must not wait for it, or no alert comes any more.
  remade     the interface is made anew before the start, as by a reboot.
  elsewhere  there is no restore, and the tap has moved to another mirror and folder, whose ingress is yet to be upgraded. That one
             holds frames, so it must be waited for.
With `control` all runs on this release."""

import os
import shutil
import signal
import sys
import time

from lib.base import CONTROL, D, T, must, say, spawn
from lib.local import key
from lib.operator import NEW, S, alerts, cli, end, install, main, scan, sh, status, until, up, verdict
from lib.taps import send, sent, tap


def is_named(scanner, interface="east"):
    send(interface, scan(scanner))
    return until(lambda: any(key(a)[1].startswith(scanner + " ") for a in alerts()), 20)


def start(name, interface="east", folder="spool"):
    spawn(name, S, "ingest", "--dir", D, "-i", "east=" + interface, "--ring", "96MiB", "--spool-dir", f"{T}/{folder}")
    time.sleep(3)


def elsewhere():
    tap("mirror")
    end("first", sig=signal.SIGTERM)
    start("moved", "mirror", "other")
    assert is_named("10.1.1.4", "mirror")
    must(cli("down"))
    send("mirror", scan("10.1.1.2"))
    time.sleep(2)
    end("moved", sig=signal.SIGKILL)
    install(NEW)
    up()
    start("second")
    time.sleep(3)
    start("heir", "mirror", "other")
    if not until(lambda: status()["sources"][0]["accepted"] == sent.total(), 20):
        return "the frames in the writer's spool were passed over"


def body():
    up("--shards", 16)
    tap("east")
    start("first")
    assert is_named("10.1.1.1")
    if "elsewhere" in sys.argv:
        return elsewhere()
    must(cli("down"))
    must(sh("cp", "-a", D + "/data", T + "/copy"))
    up()
    assert is_named("10.1.1.2")
    end("first", sig=signal.SIGTERM)
    must(cli("down"))
    install(NEW)
    shutil.rmtree(D + "/data")
    must(sh("cp", "-a", T + "/copy", D + "/data"))
    if "remade" in sys.argv:
        must(sh("ip", "link", "del", "east"))
        tap("east", witness=False)
    up()
    start("second")
    if not is_named("10.1.1.3"):
        say(verdict())
        return "the restarted tap sends nothing, and all alerts wait"


main(body, None if CONTROL else os.environ["SEINE_0_4"])
