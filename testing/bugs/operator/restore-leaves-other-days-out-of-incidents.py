#!/usr/bin/env python3
"""A17, O5; docs/backup.md: "Captures that are older than the backup: they are taken like any other".

The same 20 scanners are at work on three days. 6cdc6deb, with retention, has read the first and the third, and its backup is restored.
The second day alone is then saved, but counts in no incident. With `all`, the three days are ingested, and the second's alerts are not saved.
With `earlier`, this build has read the last two days, with no retention, and the first is ingested: `first_seen` is wrong.
With `control` this build makes the backup, and the second day is the missing one."""

import json
import os
import sys

from lib.base import CONTROL, T, must, say
from lib.operator import NEW, S, cli, install, main, scans_file, sh, status, up

R, ALL, EARLIER = T + "/restored", "all" in sys.argv, "earlier" in sys.argv


def figures(result):
    return {it["id"]: (it["alerts"], it["attempts"], it["first_seen"]) for it in json.loads(must(result).stdout)}


def body():
    days = [["-r", scans_file(f"day{n}", 1, 20, 1_700_000_000 + 86_400 * n)] for n in range(3)]
    missing = days[0 if EARLIER and not CONTROL else 1]
    up("--shards", 8, *["--retain-alerts", 10] * (not EARLIER))
    for day in days:
        if day != missing:
            must(cli("ingest", *day, "--wait"))
    must(cli("ingest", "-r", later := scans_file("later", 2, 20, 1_700_300_000), "--wait"))
    must(cli("backup", "--to", T + "/backup"))
    must(cli("down"))
    install(NEW)
    must(cli("restore", "--from", T + "/backup", "--workers", 2, "--memory", "512MiB", d=R))
    for day in days if ALL else [missing]:
        must(cli("ingest", *day, "--wait", d=R))
    want = figures(sh(S, "detect", *sum(days, []), "-r", later, "--incidents"))
    got, saved = figures(cli("incidents", "--json", "--top", 99, d=R)), status(R)["alerts"]
    wrong = [(got.get(it), want[it]) for it in want if got.get(it) != want[it]]
    say(len(want), "incidents;", saved, "alerts")
    return (
        wrong or saved != 80
    ) and f"{saved} of 80 alerts are saved, and {len(wrong)} incidents differ, such as {wrong[:1]}"


main(body, NEW if CONTROL or EARLIER else os.environ["SEINE_FORMAT_6"])
