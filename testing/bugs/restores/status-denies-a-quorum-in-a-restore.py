#!/usr/bin/env python3
"""A restore is unfinished. A keeper restarts, and `keepers wait` returns. `seine status` then exits with 1 and says that
there is no quorum, while it lists every keeper as ready. With `control` the restore has finished."""

import shutil
import time

from lib.base import CONTROL, D, T, must, spawn
from lib.operator import ADDRESS, S, cli, end, found, keeper, log, main, ready, until, up, verdict, worker

KEEPERS = ("k1", "k2", "k3")


def body():
    up("--shards", 16)
    must(cli("backup", "--to", T + "/backup"))
    must(cli("down"))
    shutil.rmtree(D)
    founders = [w for k in KEEPERS for w in ("--keeper", f"{k}={ADDRESS[k]}")]
    restore = spawn("restore", S, "restore", "--from", T + "/backup", "--dir", D, *founders)
    assert until(lambda: "Waiting" in log("restore"))
    if not CONTROL:
        end("restore")
        found()
    for k in KEEPERS:
        keeper(k)
    worker("w1")
    ready()
    restore.wait(30)
    for k in KEEPERS * 2:
        time.sleep(2)
        end(k)
        keeper(k)
        must(cli("keepers", "wait"))
        if "without a quorum" in (said := verdict()):
            return said


main(body)
