#!/usr/bin/env python3
"""A keeper that joined after the copy was taken returns to the restored cluster, and all keepers take its map of the lost log.

k1 to k3 are copied. k4 joins. All stop, and the copies are put back as the manual says. The restored cluster saves 20 more alerts. Then k4's
machine starts again. It may join or be turned away, but the saved alerts must stay, and the cluster must go on, also after a restart.
With `remove`, k4 had replaced k1. With `control`, k4's data folder is emptied first."""

import shutil
import signal
import sys
import time

from lib.base import CONTROL, D, P, T, log, must, say
from lib.local import key, parse
from lib.operator import cli, end, init, keeper, main, ready, scans_file, sh, status, tail, until, verdict, worker

K = ["k1", "k2", "k3"]


def feed(n, t=20):
    return cli("ingest", "-r", "tap=" + scans_file(f"f{n}", 10 + n, 20, 1.7e9 + 100 * n), "--wait", t=t)


def saved():
    return list(map(key, parse(cli("alerts", t=8).stdout)))


def body():
    init()
    [keeper(k) for k in K]
    worker("w1")
    ready()
    must(feed(0))
    end(*K, sig=signal.SIGTERM)
    must(sh("cp", "-a", T + "/data", T + "/copy"))
    [keeper(k) for k in K]
    must(cli("grant", "keeper", "k4", "--out", D + "/access/k4"))
    keeper("k4")
    assert until(lambda: any(k["name"] == "k4" and k["replicas"] for k in status().get("keepers", [])))
    time.sleep(12 if "spread" in sys.argv else 0)
    if "remove" in sys.argv:
        must(cli("keepers", "remove", "k1"))
    must(cli("keepers", "wait"))
    must(feed(1))
    end(*K, "k4", sig=signal.SIGTERM)
    end("w1")
    worker("w1")
    for k in K:
        shutil.rmtree(f"{T}/data/{k}")
        must(sh("cp", "-a", f"{T}/copy/{k}", f"{T}/data/{k}"))
    [keeper(k) for k in K]
    must(cli("keepers", "wait"))
    must(feed(2))
    before, bad = saved(), []
    say("restored:", len(before), "alerts;", verdict())
    if CONTROL:
        shutil.rmtree(T + "/data/k4")
    keeper("k4")
    for n, stage in ((3, "k4 is back"), (4, "all have restarted")):
        time.sleep(6)
        r, now = feed(n, 15), saved()
        say(stage, "| ingest exit", r.returncode, "| alerts", len(now), "|", verdict())
        for k in [*K, "k4"]:
            say(k, "exit", P[k].poll(), log(k).count("no usable map"), tail(k, 2))
        if r.returncode or now[: len(before)] != before:
            bad.append(
                f"{stage}: ingest exits with {r.returncode}, and {len(set(before) - set(now))} of {len(before)} saved alerts are not read"
            )
        if n == 3:
            end(*K, "k4", sig=signal.SIGTERM)
            [keeper(k) for k in [*K, "k4"]]
    return bad


main(body)
