#!/usr/bin/env python3
"""k4 and k5 have replaced k2 and k3. After a power loss the founders come back with empty disks while those two are away. They must not found a second cluster,
the status must say to start the keepers that have the data, and all alerts must be back once k4 and k5 are.
With `emptied` the founders have heard k4, and then k4 and k5 are emptied too: `seine keepers found --again` must found a new cluster. With `lost` k4 and k5 stay away, and it must too.
With `regranted` their access folders are new too, and with `unused` they are copies of those that `seine init` made. With `tap`, an ingress calls them before the operator does.
With `control` the founders keep their disks."""

import shutil
import signal
import sys
import time

from lib.base import CONTROL, D, T, must, spawn
from lib.operator import S, alerts, cli, end, init, keeper, main, ready, scans_file, show, status, until, worker
from lib.taps import veth

FOUNDERS, LATER = ["k1", "k2", "k3"], ["k4", "k5"]


def empty(keepers):
    [shutil.rmtree(f"{T}/data/{k}") for k in keepers]


def body():
    init(3, "--journals", 1, "--partitions", 1)
    shutil.copytree(D + "/access", T + "/unused")
    [must(cli("grant", "keeper", k, "--out", f"{D}/access/{k}")) for k in LATER]
    [keeper(k) for k in FOUNDERS]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "a=" + scans_file("a", 1, 20, 1.7e9), "--wait"))
    [keeper(k) for k in LATER]
    assert until(lambda: len(status().get("keepers", [])) == 5)
    [must(cli("keepers", "remove", k)) for k in ("k2", "k3")]
    must(cli("keepers", "wait"))
    before = alerts()
    tap = "tap" in sys.argv and [S, "ingest", "--dir", D + "/access/ingress", "-i", "east=mirror"]
    if tap:
        veth("mirror")
        spawn("tap", *tap)
        assert until(lambda: len(status().get("sources", [])) == 2)
        end("tap", sig=signal.SIGTERM)
    end(*FOUNDERS, *LATER)
    CONTROL or empty(FOUNDERS)
    for k in FOUNDERS * ("regranted" in sys.argv):
        shutil.rmtree(f"{D}/access/{k}")
        must(cli("grant", "keeper", k, "--out", f"{D}/access/{k}"))
    for k in FOUNDERS * ("unused" in sys.argv):
        shutil.rmtree(f"{D}/access/{k}")
        shutil.copytree(f"{T}/unused/{k}", f"{D}/access/{k}")
    tap and spawn("tap", *tap)
    [keeper(k) for k in ["k4"] * ("emptied" in sys.argv) + FOUNDERS]
    time.sleep(4)
    r = show(cli("status"))
    if r.returncode == 0:
        return "the founders have founded a second cluster"
    if not {"emptied", "control"} & {*sys.argv} and "start the keepers that have its data" not in r.stdout + r.stderr:
        return "the status does not say what to do"
    if "emptied" in sys.argv:
        end("k4")
        empty(LATER)
        before = []
    if "lost" in sys.argv:
        if "--again" not in show(cli("keepers", "found")).stderr:
            return "a second founding is not refused"
        before = []
    else:
        [keeper(k) for k in LATER]
    if not before:
        time.sleep(2)
        must(show(cli("keepers", "found", "--again", t=20)))
    if show(cli("keepers", "wait", t=30)).returncode:
        return "the cluster does not run"
    return alerts() != before and "the log has other alerts"


main(body)
