#!/usr/bin/env python3
"""docs/live-taps.md: an ingress leaves the roster at once when its source is sealed, and a tap that has ended on SIGTERM is not waited for.
One process has five taps, and the fifth is sealed. A while later another machine captures that tap, and is stopped with SIGTERM. It exits with 0,
but leaves the source open for the sealed ingress, so all alerts wait. With `control` the process has four taps."""

import time

from lib.base import CONTROL, main, say
from lib.record import ingest, must, procs, run, sig, status, tap, until, up
from lib.small import scanners, source


def body():
    up(rules=None, workers=1, flags="--shards 16")
    names = ["t1", "t2", "t3", "t4", "t5"][CONTROL:]
    tap(*names, witness=False)
    run("all", "ingest --dir c/access/ingress --ring 8MiB --spool-dir spool " + " ".join(f"-i {n}" for n in names))
    until(lambda: len(status().get("sources", [])) == len(names), 20, "the sources")
    scanners("t2", 2)
    time.sleep(1)
    must("seal", "t5")
    time.sleep(12)
    ingest("later", "t5", ring="8MiB")
    until(lambda: source("t5").get("standing") == "open", 10, "the new ingress")
    time.sleep(2)
    sig("TERM", "later")
    assert procs["later"].wait(20) == 0
    time.sleep(3)
    before = status()["alerts"]
    time.sleep(3)
    after = status()
    say(source("t5")["standing"], before, after["alerts"], [p for p in after["problems"] if "t5" in p])
    return after["alerts"] == before and "the stopped tap holds the other taps' alerts"


main(body)
