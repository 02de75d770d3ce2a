#!/usr/bin/env python3
"""Copies that are put back over the keepers' folders, as `tar -x` or `cp -a` does, mix with the later files, and alerts stop for good.

docs/operations.md has only the folders of later keepers emptied. Snapshots and log files that were written since the copy have other names, and stay.
So some groups go back and others do not. The keepers must go on from the copy, or refuse to start. With `control` the folders are emptied first."""

import shutil
import signal

from lib.base import CONTROL, P, T, must, say
from lib.operator import cli, end, init, keeper, main, ready, scans_file, sh, verdict, worker

K = ["k1", "k2", "k3"]


def feed(n, scanners, t=90):
    return cli("ingest", "-r", "tap=" + scans_file(f"f{n}", 10 + n, scanners, 1.7e9 + 5000 * n), "--wait", t=t)


def body():
    init(3, "--journals", 1, "--partitions", 1)
    [keeper(k) for k in K]
    worker("w1")
    ready()
    must(feed(0, 100))
    end(*K, sig=signal.SIGTERM)
    must(sh("tar", "-C", T + "/data", "-cf", T + "/copy.tar", "."))
    [keeper(k) for k in K]
    must(feed(1, 20000))
    end(*K, sig=signal.SIGTERM)
    if CONTROL:
        [shutil.rmtree(f"{T}/data/{k}") for k in K]
    must(sh("tar", "-C", T + "/data", "-xf", T + "/copy.tar"))
    [keeper(k) for k in K]
    r = feed(2, 10, 20)
    if all(P[k].poll() is not None for k in K):
        return None
    saved = cli("alerts").stdout
    named = sum(f'"10.12.{i}.1"' in saved for i in range(10))
    say("ingest:", r.returncode, "| alerts:", saved.count("\n"), "|", verdict())
    return named < 10 and f"{named} of 10 scanners after the restore are named"


main(body)
