#!/usr/bin/env python3
"""Six keepers. For 30 s the ingress of a paced file cannot reach the three keepers of its journal, but still reaches control. It has a healthy standby,
which must take over, so that packets are accepted again within 15 s. With `control` the writer is cut from all six keepers."""

import time

from lib.base import CONTROL, main, say
from lib.record import cut, keepers, run, status, until, up
from lib.small import source


def body():
    up(6, workers=1, rules=None)
    until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 60, "balance")
    line = "ingest --dir c/access/ingress -r t=gen:seed=3,rate=500,seconds=90 --pace realtime"
    run("writer", line)
    until(lambda: source("t").get("accepted"), 20, "the first packets")
    run("spare", line + " --standby")
    time.sleep(4)
    groups = {g["name"]: set(g["members"]) for g in status()["groups"]}
    assert not groups["control"] & groups["journal-0"]
    cut([("writer", k) for k in (keepers if CONTROL else groups["journal-0"])])
    time.sleep(1.5)
    before = source("t")["accepted"]
    resumed = until(lambda: source("t")["accepted"] > before, 28)
    say(status()["problems"])
    return not resumed and "no packet was accepted for 30 s, beside a healthy standby"


main(body)
