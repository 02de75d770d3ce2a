#!/usr/bin/env python3
"""Five keepers with three replicas are copied. Then k6 and k7 replace two members of control. All five copies are put back, and k6 and k7 keep their data, which the
manual says is "kept apart" unless "later keepers hold a majority of every group". They do not: some groups have two or three restored keepers. One restored keeper
starts 13 s before the other four. The restored cluster must run, with the copy's alerts. With `control` all five start at once."""

import shutil
import time

from lib.base import CONTROL, D, T, must, say
from lib.local import parse
from lib.operator import alerts, cli, end, init, keeper, main, ready, scans_file, show, status, until, verdict, worker

FOUNDERS, LATER = ["k1", "k2", "k3", "k4", "k5"], ["k6", "k7"]


def groups():
    return {g["name"]: g["members"] for g in status()["groups"]}


def body():
    init(5, "--replicas", 3)
    [must(cli("grant", "keeper", k, "--out", f"{D}/access/{k}")) for k in LATER]
    [keeper(k) for k in FOUNDERS]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "a=" + scans_file("a", 1, 20, 1.7e9), "--wait"))
    must(cli("keepers", "wait"))
    copied, (first, *gone) = alerts(), groups()["control"]
    end(*FOUNDERS)
    shutil.copytree(f"{T}/data", f"{T}/copy")
    [keeper(k) for k in FOUNDERS + LATER]
    assert until(lambda: len(status().get("keepers", [])) == 7)
    [must(cli("keepers", "remove", k)) for k in gone]
    for i in range(4):  # So that every journal and partition moves on.
        must(cli("ingest", "-r", f"b{i}=" + scans_file(f"b{i}", 10 + i, 20, 1.7e9 + 100 + 20 * i), "--wait"))
    assert until(lambda: not any(g["rebuilding"] for g in status()["groups"]), 60)
    must(cli("keepers", "wait"))
    lost, placed = alerts(), groups()
    say(f"the copy has {len(copied)} alerts, the lost cluster {len(lost)};", placed)
    assert any(len(set(members) & set(LATER)) < 2 for members in placed.values())
    end(*FOUNDERS, *LATER, "w1")
    for k in FOUNDERS:
        shutil.rmtree(f"{T}/data/{k}")
        shutil.copytree(f"{T}/copy/{k}", f"{T}/data/{k}")
    [keeper(k) for k in LATER + (FOUNDERS if CONTROL else [first])]
    time.sleep(13)
    CONTROL or [keeper(k) for k in FOUNDERS if k != first]
    worker("w1")
    time.sleep(8)
    s, r = status(), cli("alerts", t=15)
    say(
        "sources",
        [it["name"] for it in s.get("sources", [])],
        "| alerts in the status",
        s.get("alerts"),
        "| in the log",
        len(parse(r.stdout)),
        r.stderr[-200:],
        "|",
        verdict(),
    )
    more = show(cli("ingest", "-r", "c=" + scans_file("c", 3, 20, 1.7e9 + 200), "--wait", t=25))
    say(len(parse(cli("alerts", t=10).stdout)), "alerts;", verdict())
    if more.returncode:
        return "the cluster saves no more alerts"
    if parse(r.stdout) != copied or [it["name"] for it in s["sources"]] != ["a"]:
        return "the cluster is not the one that was restored"


main(body)
