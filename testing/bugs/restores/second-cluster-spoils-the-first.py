#!/usr/bin/env python3
"""Founded on k1 to k3. k4 and k5 are added, and k2 and k3 removed, so all data is on k1, k4 and k5. After a power loss the founders come back with empty disks (one
copy in three) and unused copies of the access folders that `seine init` made. The founders must wait, and `seine keepers found` must refuse.
With `old` the operator's folder is a copy from before the founding too, and the founders must still wait. A second cluster is then founded by that command, takes traffic, and restarts twice before k4 and k5 return.
At the end the founders are emptied again, so that only what k4 and k5 hold is read. With `control` k4 and k5 start first."""

import os
import shutil
import sys
import time

from lib.base import CONTROL, D, T, must, say
from lib.local import key, parse
from lib.operator import S, alerts, cli, end, init, keeper, main, ready, scans_file, sh, status, until, verdict, worker

FOUNDERS, LATER = ["k1", "k2", "k3"], ["k4", "k5"]


def is_waiting():
    assert until(lambda: (r := cli("status")).returncode == 0 or "keepers found" in r.stdout + r.stderr, 40), verdict()
    return cli("status").returncode != 0


def take_traffic():
    ready()
    for i in range(8):  # Enough for a snapshot of the alert log.
        must(cli("ingest", "-r", "b=" + scans_file(f"b{i}", 2 + i, 3000, 1.7e9 + 1000 * (i + 1)), "--wait"))
    for _ in range(2):  # Each raises the terms.
        end(*FOUNDERS)
        [keeper(k) for k in FOUNDERS]
        must(cli("keepers", "wait"))


def body():
    init(3, "--journals", 1, "--partitions", 1)
    shutil.copytree(D, T + "/unused")
    for k in LATER:
        must(sh(S, "grant", "--dir", D, "keeper", k, "--out", f"{D}/access/{k}"))
    [keeper(k) for k in FOUNDERS]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "a=" + scans_file("a", 1, 20, 1.7e9), "--wait"))
    [keeper(k) for k in LATER]
    time.sleep(1)
    [must(cli("keepers", "remove", k)) for k in ("k2", "k3")]
    must(cli("keepers", "wait"))
    before = alerts()
    say(len(before), "alerts;", {g["name"]: g["members"] for g in status()["groups"]})
    end(*FOUNDERS, *LATER, "w1")
    [shutil.rmtree(f"{D}/access/{k}") for k in FOUNDERS]
    [shutil.copytree(f"{T}/unused/access/{k}", f"{D}/access/{k}") for k in FOUNDERS]
    [shutil.rmtree(f"{T}/data/{k}") for k in FOUNDERS]
    if "old" in sys.argv:
        [os.remove(f"{D}/{name}") for name in set(os.listdir(D)) - set(os.listdir(T + "/unused"))]
    [keeper(k) for k in LATER * CONTROL + FOUNDERS]
    worker("w1")
    if CONTROL:
        take_traffic()
    elif not is_waiting():
        return "the founders have founded a second cluster by themselves"
    elif "old" in sys.argv:
        must(cli("keepers", "found"))
        take_traffic()
    elif "--again" not in cli("keepers", "found").stderr or not is_waiting():
        return "a second founding is not refused"
    CONTROL or [keeper(k) for k in LATER]
    time.sleep(8)
    shown = parse(cli("alerts", t=5).stdout)
    say("all five run:", len(shown), "alerts;", verdict())
    is_hidden = set(map(key, before)) - set(map(key, shown))
    is_spoiled = is_hidden and not ("old" in sys.argv and "kept apart" in verdict()) or "replica_stopped" in verdict()
    end(*FOUNDERS, *LATER)
    [shutil.rmtree(f"{T}/data/{k}") for k in FOUNDERS]
    [keeper(k) for k in LATER]
    time.sleep(1)
    [keeper(k) for k in FOUNDERS]
    time.sleep(2)
    r = cli("alerts")
    if r.returncode:
        say(verdict())
        return "the alert log cannot be read, even once the second cluster's data is deleted"
    after = parse(r.stdout)
    lost = set(map(key, before)) - set(map(key, after))
    say(len(after), "alerts are on the disks of k4 and k5;", verdict())
    if lost:
        return f"{len(lost)} of {len(before)} saved alerts are gone from the intact disks of k4 and k5"
    if cli("keepers", "wait", t=10).returncode:
        return "a group stays without a leader"
    return is_spoiled and "the first cluster was stopped, or hid its alerts, until the second's data was deleted"


main(body)
