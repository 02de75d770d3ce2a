#!/usr/bin/env python3
"""On one machine, a restore from before a keeper was replaced is undone in silence.

The cluster is stopped and its keepers' data folders are copied. keeper-4 replaces keeper-1, and 10 more alerts are saved. All three copies are put back, and `seine up` runs.
It must show the copy's alerts and name keeper-4, or fail. With `control` keeper-4 is added, and keeper-1 is not removed."""

import os
import shutil

from lib.base import CONTROL, D, T, must, say
from lib.operator import alerts, cli, main, scans_file, sh, show, up, verdict


def feed(n):
    must(cli("ingest", "-r", "tap=" + scans_file(f"f{n}", n, 10, 1.7e9 + 100 * n), "--wait"))


def body():
    up("--shards", 16)
    feed(1)
    before = alerts()
    must(cli("down"))
    must(sh("cp", "-a", D + "/data", T + "/copy"))
    must(cli("up"))
    must(cli("keepers", "add"))
    CONTROL or must(cli("keepers", "remove", "keeper-1"))
    feed(2)
    must(cli("down"))
    for k in os.listdir(T + "/copy"):
        shutil.rmtree(f"{D}/data/{k}")
        must(sh("cp", "-a", f"{T}/copy/{k}", f"{D}/data/{k}"))
    r = show(cli("up", t=35))
    assert r.returncode != 124
    if r.returncode:
        return None
    now = alerts()
    say(len(now), "alerts;", verdict())
    return now != before and f"`up` exits with 0, and the log has {len(now)} alerts, not the copy's {len(before)}"


main(body)
