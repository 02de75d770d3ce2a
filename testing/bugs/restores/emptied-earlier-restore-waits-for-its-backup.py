#!/usr/bin/env python3
"""docs/operations.md: "To give up a cluster's data, empty the data folders of all its keepers", and give a rebuilt machine a new folder from `seine grant`.

6cdc6deb has restored the cluster across machines, and it was upgraded. Its keepers have noted that the restore has finished, but the operator's folder never does.
So rebuilt keepers wait for that backup again, and save no alert. With `control` this build does the restore."""

import os
import shutil

from lib.base import CONTROL, D, T, log, must, spawn
from lib.operator import (
    ADDRESS,
    NEW,
    S,
    alerts,
    cli,
    end,
    found,
    install,
    keeper,
    main,
    ready,
    scans_file,
    show,
    until,
    up,
    verdict,
    worker,
)

KEEPERS = ["k1", "k2", "k3"]


def start_keepers():
    for k in KEEPERS:
        keeper(k)
    ready()


def body():
    up("--shards", 32, d=T + "/first")
    must(cli("backup", "--to", T + "/backup", d=T + "/first"))
    must(cli("down", d=T + "/first"))
    founders = [word for k in KEEPERS for word in ("--keeper", f"{k}={ADDRESS[k]}")]
    restore = spawn("restore", S, "restore", "--from", T + "/backup", "--dir", D, *founders)
    assert until(lambda: "Copy each" in log("restore"))
    worker("w1")
    start_keepers()
    assert restore.wait(60) == 0
    end(*KEEPERS)
    install(NEW)
    start_keepers()
    must(cli("keepers", "wait"))
    must(cli("rules", "apply"))

    end(*KEEPERS)
    shutil.rmtree(T + "/data")
    for k in KEEPERS:
        shutil.rmtree(f"{D}/access/{k}")
        must(cli("grant", "keeper", k, "--out", f"{D}/access/{k}"))
    found("--again")
    start_keepers()
    ingested = show(cli("ingest", "-r", scans_file("scans", 1, 10, 1_700_000_000), "--wait", t=20))
    return (ingested.returncode or len(alerts()) != 10) and "no alert is saved: " + verdict()


main(body, NEW if CONTROL else os.environ["SEINE_FORMAT_6"])
