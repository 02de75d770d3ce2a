#!/usr/bin/env python3
"""An upgrade from 0.1.0 holds all alerts without end if the old ingress did not end its source.

The cluster of 0.1.0 is down, which docs/upgrading.md allows, and its ingress is stopped (`crash`: the cluster is up, and the ingress is killed).
The new program is installed, and the cluster and the ingress are started. The new ingress waits for frames that the old one may hold, though
0.1.0 has no spool. With `control` the old ingress is stopped by SIGTERM before the cluster."""

import os
import signal
import sys
import time

from lib.base import CONTROL, D, P, must, say, spawn
from lib.local import key
from lib.operator import NEW, S, alerts, cli, end, ingest, install, main, scanners, traffic, until, up, verdict
from lib.taps import tap


def names_a_scanner_after(since):
    named = {key(a)[1].split()[0] for a in alerts()}
    return any(at > since and source in named for at, source in scanners)


def body():
    up("--shards", 32)
    tap("east")
    spawn("old", S, "ingest", "--dir", D, "-i", "east=east")
    traffic(slow=False)
    assert until(lambda: names_a_scanner_after(0)), verdict()
    if CONTROL:
        end("old", sig=signal.SIGTERM)
    if "crash" not in sys.argv:
        must(cli("down"))
        P["old"].terminate()
        until(lambda: P["old"].poll() is not None, 3)
    end("old")
    install(NEW)
    must(cli("upgrade" if "crash" in sys.argv else "up"))
    ingest("new")
    began = time.time()
    goes_on = until(lambda: names_a_scanner_after(began), 30)
    say(verdict())
    return not goes_on and "30 s after the upgrade, no new alert is saved"


main(body, os.environ["SEINE_0_1"])
