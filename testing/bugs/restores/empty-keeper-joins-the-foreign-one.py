#!/usr/bin/env python3
"""A keeper with an empty disk takes the map of a lone foreign keeper, and not that of its own cluster's majority, which then waits for it.

k1 to k3 are copied, k4 joins, and the copies are restored. The restored cluster runs, saves alerts and names k4 as foreign. Then k1 to k3 lose power, and k3 comes back
with an empty disk, a second before the others. "A keeper with an empty or old disk needs no command." With `control` k4 is stopped first."""

import shutil
import signal
import time

from lib.base import CONTROL, D, T, must, say
from lib.operator import alerts, cli, end, init, keeper, main, ready, scans_file, sh, status, until, verdict, worker

K = ["k1", "k2", "k3"]


def body():
    init(3, "--journals", 1, "--partitions", 1)
    must(cli("grant", "keeper", "k4", "--out", f"{D}/access/k4"))
    [keeper(k) for k in K]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "tap=" + scans_file("a", 1, 20, 1.7e9), "--wait"))
    end(*K, sig=signal.SIGTERM)
    must(sh("cp", "-a", T + "/data", T + "/copy"))
    [keeper(k) for k in [*K, "k4"]]
    assert until(lambda: any(it["name"] == "k4" and it["replicas"] for it in status().get("keepers", [])))
    must(cli("keepers", "wait"))
    end(*K, "k4", sig=signal.SIGTERM)
    for k in K:
        shutil.rmtree(f"{T}/data/{k}")
        must(sh("cp", "-a", f"{T}/copy/{k}", f"{T}/data/{k}"))
    [keeper(k) for k in K]
    must(cli("keepers", "wait"))
    CONTROL or keeper("k4")
    must(cli("ingest", "-r", "tap=" + scans_file("b", 2, 20, 1.7e9 + 100), "--wait"))
    before = alerts()
    time.sleep(2)
    say(len(before), "alerts;", verdict())
    end(*K)
    shutil.rmtree(T + "/data/k3")
    keeper("k3")
    time.sleep(1)
    [keeper(k) for k in K[:2]]
    r = cli("keepers", "wait", t=20)
    say(r.stderr[-900:], cli("status").stderr[-900:])
    return r.returncode and "the cluster does not resume" or alerts() != before and "the log has changed"


main(body)
