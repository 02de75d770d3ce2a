#!/usr/bin/env python3
"""docs/backup.md: a forwarder that had not passed the backup's last alert "goes on with no gap or repeat, once it has the new credential" (O4).

The cluster is restored onto its own machines, and the running forwarder is given the new folder. With `control` it is restarted too."""

import os
import shutil

from lib.base import CONTROL, D, T, log, must, say, spawn
from lib.operator import ADDRESS, P, S, alerts, cli, end, init, keeper, main, ready, scans_file, tail, until, worker

KEEPERS = ["k1", "k2", "k3"]


def forward():
    spawn("forward", S, "forward", "--dir", T + "/reader", "--to", T + "/eve.json")


def lines():
    return len(open(T + "/eve.json").readlines()) if os.path.exists(T + "/eve.json") else 0


def start_and_scan(nth):
    for k in KEEPERS:
        keeper(k)
    worker("w1")
    ready()
    must(cli("ingest", "-r", scans_file(f"scans{nth}", nth, 10, 1_700_000_000 + 100 * nth), "--wait"))


def body():
    init()
    shutil.copytree(D + "/access/reader", T + "/reader")
    forward()
    start_and_scan(1)
    assert until(lambda: lines() == 10)
    must(cli("backup", "--to", T + "/backup"))
    end("w1", *KEEPERS)
    shutil.rmtree(T + "/data"), shutil.rmtree(D)
    founders = [word for k in KEEPERS for word in ("--keeper", f"{k}={ADDRESS[k]}")]
    restore = spawn("restore", S, "restore", "--from", T + "/backup", "--dir", D, *founders)
    assert until(lambda: "Copy each" in log("restore"))
    start_and_scan(2)
    assert restore.wait(30) == 0 and len(alerts()) == 20
    shutil.copytree(D + "/access/reader", T + "/reader", dirs_exist_ok=True)
    if CONTROL:
        end("forward")
        forward()
    until(lambda: lines() == 20, 25)
    say(P["forward"].poll(), [it[:300] for it in log("forward").splitlines() if "previous" in it], tail("forward", 2))
    return lines() != 20 and f"the file has {lines()} of 20 alerts"


main(body)
