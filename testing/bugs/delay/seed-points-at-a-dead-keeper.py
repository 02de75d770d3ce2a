#!/usr/bin/env python3
"""Four keepers, no traffic yet. A client's only seed is the keeper that holds no replica of control; it is up all the time. One of control's keepers is
killed. Every group has its quorum, so `status`, `alerts` and a new ingress must get through (C11; operations.md: "A node or client needs one seed that
is up"). The seed names one of control's keepers by control's index, so the script tries them in turn. With `control` the one seed is a live member of control."""

import json
import shutil
import time

from lib.base import CONTROL, main, say
from lib.record import alerts, cli, keepers, must, port, run, sig, start, status, tap, until, up
from lib.small import scan, send, verdict


def seed(k):
    for c in ("one/cluster.json", "one/access/ingress/cluster.json"):
        j = json.load(open(c))
        j["seeds"] = [f"127.0.0.1:{port(k)}"]
        json.dump(j, open(c, "w"))


def body():
    up(4, workers=1, rules=None)
    tap("east", witness=False)
    shutil.copytree("c", "one")
    time.sleep(3)
    until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 30, "balance")

    def group():
        return next(g for g in status()["groups"] if g["name"] == "control")

    held = group()["members"]
    other = next(k for k in keepers if k not in held)
    for turn in range(3 if CONTROL else 9):
        k = held[turn % 3]
        seed(held[turn % 3 - 1] if CONTROL else other)
        sig("KILL", k)
        time.sleep(2)
        r = cli("status", dir="one")
        say(k, "is killed; status exits with", r.returncode)
        if r.returncode:
            break
        start(k)
        must("keepers", "wait")
        time.sleep(2.5)
    else:
        return None
    say(r.stderr, "| with all seeds:", verdict())
    assert all(g["leader"] for g in status()["groups"])
    run("east", "ingest --dir one/access/ingress -i east=east --ring 96MiB --spool-dir spool")
    time.sleep(1)
    send("east", scan("10.1.0.1"))
    r = cli("alerts", dir="one")
    say("alerts exits with", r.returncode, r.stderr)
    until(alerts, 5)
    say("ingress:", open("east.log").read()[-300:])
    return (
        not alerts()
        and "20 s after a scan the ingress has not found the cluster, though its seed is up and all groups are led"
    )


main(body)
