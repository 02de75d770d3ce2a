#!/usr/bin/env python3
"""ARCHITECTURE.md: whatever costs alerts or redundancy is a named problem. A tap's only standby is cut off. The next crash would now cost frames,
and a stop of the writer would hold all alerts, but the status names no problem. With `control` the standby is not cut off, and must be counted."""

import time

from lib.base import CONTROL, main, say
from lib.record import cut, ingest, links, run, tap, until, up
from lib.small import send, source, syn, verdict


def body():
    up(rules=None, workers=1, flags="--shards 16")
    tap("east", witness=False)
    ingest("writer", "east")
    until(lambda: source("east"), 20, "the source")
    run("standby", "ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool-other --standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")
    cut([] if CONTROL else links("standby"))
    for _ in range(15):
        send("east", [syn("10.1.0.1", "10.2.0.1")])
        time.sleep(1)
    standbys, (_, problems) = source("east")["standbys"], verdict()
    say(standbys, problems)
    return not (standbys or problems) and "the standby has been away for 15 s, and no problem is named"


main(body)
