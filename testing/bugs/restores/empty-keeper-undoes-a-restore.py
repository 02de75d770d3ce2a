#!/usr/bin/env python3
"""docs/operations.md: later keepers undo a restore only if "a restored keeper is alone with them for 10 s".

k1 to k3 are copied, and k4 and k5 then replace k1 and k2. All stop. k1 and k2 are restored, and k3, whose copy is lost, is emptied. k1 and k3 start,
then k4 and k5 with their data, and k2 is 15 s late. k3 has the restored map and hears k1 all along, but takes the later one, and k1 and k2 follow it.
With `control` k3 has its copy too."""

import shutil
import signal
import time

from lib.base import CONTROL, D, T, must, say
from lib.operator import alerts, cli, end, init, keeper, main, ready, scans_file, sh, status, until, verdict, worker

FIRST, LATER = ["k1", "k2", "k3"], ["k4", "k5"]


def feed(n):
    must(cli("ingest", "-r", "a=" + scans_file(f"a{n}", 1 + n, 20, 1.7e9 + 100 * n), "--wait"))


def body():
    init(3, "--journals", 1, "--partitions", 1)
    [must(cli("grant", "keeper", k, "--out", f"{D}/access/{k}")) for k in LATER]
    [keeper(k) for k in FIRST]
    worker("w1")
    ready()
    feed(0)
    copied = alerts()
    end(*FIRST, sig=signal.SIGTERM)
    must(sh("cp", "-a", T + "/data", T + "/copy"))
    [keeper(k) for k in FIRST + LATER]
    assert until(lambda: len(status().get("keepers", [])) == 5)
    [must(cli("keepers", "remove", k)) for k in ("k1", "k2")]
    must(cli("keepers", "wait"))
    feed(1)
    end(*FIRST, *LATER, "w1", sig=signal.SIGTERM)
    [shutil.rmtree(f"{T}/data/{k}") for k in FIRST]
    [must(sh("cp", "-a", f"{T}/copy/{k}", f"{T}/data/{k}")) for k in FIRST[: 3 if CONTROL else 2]]
    [keeper(k) for k in ("k1", "k3")]
    time.sleep(3)
    [keeper(k) for k in LATER]
    time.sleep(15)
    keeper("k2")
    worker("w1")
    must(cli("keepers", "wait", t=20))
    say(verdict())
    return alerts() != copied and "the restore is undone without a word"


main(body)
