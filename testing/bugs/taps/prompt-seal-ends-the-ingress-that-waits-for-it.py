#!/usr/bin/env python3
"""The status advises to "`seine seal` the source to go on with its new ingress". In an outage a tap's standby freezes, and its writer crashes with its ring and
is started again. Once the keepers are back, the source is sealed as soon as the status says so. The new ingress exits, and the tap is unwatched.
With `control` the seal comes 4 s later."""

import os
import signal
import time

from lib.base import CONTROL, holders, main, say
from lib.record import ingest, must, procs, run, sig, start, status, tap, until, up
from lib.small import scanners, source


def body():
    up(rules=None, workers=1, flags="--shards 16")
    tap("west", witness=False)
    ingest("w", "west")
    before = until(lambda: source("west"), 20, "the source")["session"]
    run("standby", "ingest --dir c/access/ingress -i west=west --ring 96MiB --spool-dir spool-standby --standby")
    until(lambda: source("west").get("standbys"), 20, "the standby")
    scanners("west", 2)
    time.sleep(1)
    sig("STOP", "k1", "k2")
    time.sleep(3)
    sig("STOP", "standby")
    sig("KILL", "w")
    [os.kill(pid, signal.SIGKILL) for pid in holders()]
    time.sleep(1)
    start("w")
    time.sleep(1)
    sig("CONT", "k1", "k2")
    until(lambda: source("west").get("session", 0) > before, 10, "the new ingress's session")
    until(lambda: "go on with its new ingress" in str(status().get("problems")), 4, "the advice")
    time.sleep(4 * CONTROL)
    must("seal", "west")
    time.sleep(3)
    say(source("west")["standing"], open("w.log").read().splitlines()[-3:])
    return procs["w"].poll() is not None and "the seal has ended the new ingress"


main(body)
