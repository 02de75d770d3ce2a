#!/usr/bin/env python3
"""k4 stands in for k1 for a while, in which a file is ingested, and is then removed in good order. Later the cluster's
data is given up as documented, and it keeps up again. The next ingest from that ingress's folder stops it for everybody:
all keepers wait for k4. With `control` the ingress has also run once after the removal."""

import shutil

from lib.base import CONTROL, D, T, must
from lib.operator import cli, end, found, init, keeper, main, ready, scans_file, status, until, verdict, worker

FIRST = ("k1", "k2", "k3")


def feed(n):
    return cli("ingest", "-r", scans_file(f"f{n}", n, 5, 1790000000 + 100 * n), "--wait", d=T + "/ingress", t=20)


def body():
    init()
    must(cli("grant", "ingress", "files", "--out", T + "/ingress"))
    for k in FIRST:
        keeper(k)
    worker("w1")
    ready()
    must(cli("grant", "keeper", "k4", "--out", D + "/access/k4"))
    keeper("k4")
    assert until(lambda: len(status()["keepers"]) == 4)
    must(cli("keepers", "remove", "k1"))
    must(feed(1))
    must(cli("keepers", "restore", "k1"))
    must(cli("keepers", "remove", "k4"))
    must(cli("keepers", "wait"))
    if CONTROL:
        must(feed(2))
    end(*FIRST, "k4")
    shutil.rmtree(T + "/data")
    for k in FIRST:
        keeper(k)
    found("--again")
    ready()
    return feed(3).returncode and verdict()


main(body)
