#!/usr/bin/env python3
"""A keeper that was removed before the copy, and joined again with an empty disk after it, wrecks the restored cluster.

k4 is added, removed, stopped and emptied. k1 to k3, which are all keepers, are stopped and copied. k4 joins again. All stop, the copies are put back, and all four
start together, which the manual allows. The restored cluster must run and name k4, or at least run once k4's folder is moved away.
With `control` the keeper that joins after the copy is k5, whose name the copy does not know."""

import shutil
import signal
import time

from lib.base import CONTROL, D, T, must, say
from lib.local import parse
from lib.operator import (
    alerts,
    cli,
    end,
    init,
    keeper,
    main,
    ready,
    scans_file,
    sh,
    status,
    tail,
    until,
    verdict,
    worker,
)

K, LATER = ["k1", "k2", "k3"], "k5" if CONTROL else "k4"


def feed(n, t=20):
    return cli("ingest", "-r", "tap=" + scans_file(f"f{n}", 10 + n, 20, 1.7e9 + 100 * n), "--wait", t=t)


def join(k):
    keeper(k)
    assert until(lambda: any(it["name"] == k and it["replicas"] for it in status().get("keepers", [])))
    must(cli("keepers", "wait"))


def body():
    init(3, "--journals", 1, "--partitions", 1)
    [must(cli("grant", "keeper", k, "--out", f"{D}/access/{k}")) for k in ("k4", "k5")]
    [keeper(k) for k in K]
    worker("w1")
    ready()
    must(feed(0))
    join("k4")
    must(cli("keepers", "remove", "k4"))
    must(cli("keepers", "wait"))
    end("k4", sig=signal.SIGTERM)
    shutil.rmtree(T + "/data/k4")
    before = alerts()
    end(*K, sig=signal.SIGTERM)
    must(sh("cp", "-a", T + "/data", T + "/copy"))
    [keeper(k) for k in K]
    must(cli("keepers", "wait"))
    CONTROL or must(cli("keepers", "restore", "k4"))
    join(LATER)
    must(feed(1))
    end(*K, LATER, sig=signal.SIGTERM)
    for k in K:
        shutil.rmtree(f"{T}/data/{k}")
        must(sh("cp", "-a", f"{T}/copy/{k}", f"{T}/data/{k}"))
    [keeper(k) for k in [*K, LATER]]
    bad = []
    for n, stage in (2, "all four run"), (3, "the later keeper is emptied, and all have restarted"):
        time.sleep(2)
        r, now = feed(n, 15), parse(cli("alerts", t=4).stdout)
        say(stage, "| ingest exit", r.returncode, "| alerts", len(now), "|", verdict(), "\n       ", tail("k1", 2))
        if r.returncode or now[: len(before)] != before:
            bad.append(
                f"{stage}: ingest exits with {r.returncode}, and {len(now)} alerts are read; the copy has {len(before)}"
            )
        if n == 2:
            end(*K, LATER)
            shutil.rmtree(f"{T}/data/{LATER}")
            [keeper(k) for k in [*K, LATER]]
    return bad


main(body)
