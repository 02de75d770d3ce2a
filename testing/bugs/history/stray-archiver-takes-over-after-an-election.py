#!/usr/bin/env python3
"""docs/history.md: "The cluster remembers which archive is its own. An archiver that finds another ... gets no records."

a1 has stored Monday. a2 runs beside it with another folder, and is named for that. The machine that has a1 and control's leader reboots,
which takes 10 s. Afterwards Monday must still be found, and Tuesday must go to a1. With `control` the keeper that goes is not the leader."""

import time

from lib import local
from lib.base import CONTROL, D, P, S, T, main, say, spawn, until
from lib.history_rig import T0, A, archiver, files, flows, history, ingest, problems, stored, up, visits
from lib.local import status, verdict


def body():
    up("--shards", 16, "--tune", "archive_after_ms=1000")
    archiver("a1")
    ingest(visits("monday", 1, 300, T0))
    assert stored(300)
    spawn("a2", S, "archive", "--dir", D, "--to", T + "/stray", "--keep", "7d", "--name", "a2")
    assert until(lambda: "archiver_failing" in problems(), 20, 0.2)
    time.sleep(2)
    leader = next(it["leader"] for it in status()["groups"] if it["name"] == "control")
    keeper = next(it for it in local.N if it.startswith("keeper") and (it == leader) != CONTROL)
    P["a1"].kill(), local.sig("KILL", keeper)
    time.sleep(10)
    local.start(keeper)
    spawn("a1", S, "archive", "--dir", D, "--to", A, "--keep", "7d", "--name", "a1")
    time.sleep(4)
    ingest(visits("tuesday", 2, 500, T0 + 40))
    stored(800, t=15)
    got, strays = flows(), len(files(T + "/stray"))
    say(got.text, "\n", verdict(), "\n", [it["name"] for it in history()["archivers"]])
    return (
        got.records.total() != 800 or strays
    ) and f"{got.records.total()} of 800 records are found, and a2 has {strays} files"


main(body)
