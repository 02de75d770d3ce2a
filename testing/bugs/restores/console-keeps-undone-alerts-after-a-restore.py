#!/usr/bin/env python3
"""docs/operations.md: whatever is still running notices a restore. A page of `seine console` does not: under "Keeping up" it
goes on listing the alerts that the restore has undone, undimmed, and shows no new alert until the log is longer than it was.
With `control` the cluster is only restarted."""

import shutil

from lib.base import CONTROL, D, S, T, main, sh, spawn
from lib.clients import ingest, pcap, saved, scans, until, up
from lib.local import cli, meta
from lib.page import Page


def feed(first, count):
    assert ingest("-r", pcap(f"f{first}", scans(first, count)), "--wait", quiet=True).returncode == 0


def body():
    up("--shards", 16)
    feed(0, 3)
    cli("down")
    shutil.copytree(D + "/data", T + "/copy")
    up()
    feed(1000, 10)
    spawn("console", S, "console", "--dir", D, "--http", "127.0.0.1:7999")
    assert until(lambda: sh("ss", "-Hltn", "sport = 7999").stdout)
    page = Page("http://127.0.0.1:7999/")
    assert until(lambda: page.text("#alerts-note") == "13 saved"), page.text("body")
    cli("down")
    if not CONTROL:
        shutil.rmtree(D + "/data")
        shutil.copytree(T + "/copy", D + "/data")
    up()
    feed(2000, 4)
    log = saved()
    assert until(lambda: page.text("#totals").split("\n")[7:8] == [str(len(log))]), page.text("body")
    holds = until(lambda: meta(log[-1], "subject") in page.text("#alert-rows"), 8)
    verdict, note = page.text("#verdict"), page.text("#alerts-note")
    is_dimmed = page.value("!!document.querySelector('.outdated, .stale')")
    page.close()
    print(f"the log has {len(log)} alerts; the page says {verdict!r} and {note!r}; dimmed: {is_dimmed}")
    return not holds and "the page lists undone alerts, and none of the 4 new ones"


main(body)
