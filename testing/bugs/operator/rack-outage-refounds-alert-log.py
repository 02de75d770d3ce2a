#!/usr/bin/env python3
"""With three replicas and default tuning, three of six keepers that are away for over 60 s cost every saved alert, though no disk is damaged.

The cluster is founded with three keepers and two journals, and grows to six, so balancing moves the alert log to the new keepers. Those
then lose power for 68 s (or are frozen, with `frozen`), and come back with their disks intact. Control places their groups on the founders,
whose empty replicas found them afresh, and the holders delete their copies when they return. With `control` they come back after 20 s."""

import signal
import sys
import time

from lib.base import CONTROL, D, P, must, say
from lib.local import key
from lib.operator import S, alerts, cli, end, init, keeper, main, ready, scans_file, sh, status, verdict, worker


def groups():
    return {g["name"]: sorted(g["members"]) + ["moving"] * g["rebuilding"] for g in status().get("groups", [])}


def body():
    init(3, "--journals", 2)
    [keeper(k) for k in ("k1", "k2", "k3")]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "tap=" + scans_file("scans", 1, 200, 1.7e9), "--wait"))
    later, placed = ["k4", "k5", "k6"], None
    for k in later:
        must(sh(S, "grant", "--dir", D, "keeper", k, "--out", f"{D}/access/{k}"))
    [keeper(k) for k in later]
    for _ in range(15):
        time.sleep(4)
        placed, earlier = groups(), placed
        if placed == earlier and not any("moving" in members for members in placed.values()):
            break
    must(cli("keepers", "wait"))
    before, rack = alerts(), placed["alert-log"]
    say(len(before), "alerts are saved; control is on", placed["control"], "and the alert log on", rack)
    frozen = "frozen" in sys.argv
    [P[k].send_signal(signal.SIGSTOP) for k in rack] if frozen else end(*rack)
    time.sleep(20 if CONTROL else 68)
    say("the alert log is on", groups().get("alert-log"))
    [P[k].send_signal(signal.SIGCONT) if frozen else keeper(k) for k in rack]
    time.sleep(10)
    after = alerts()
    lost = set(map(key, before)) - set(map(key, after))
    say(len(after), "alerts are saved;", verdict())
    return lost and f"{len(lost)} of {len(before)} saved alerts are gone"


main(body)
