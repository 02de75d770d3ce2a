#!/usr/bin/env python3
"""A capture that is older than a restored backup is refused as late, and leaves the alerts and incidents as they were. A later one counts in full.

The same 20 scanners are at work on three days. 6cdc6deb, with retention, has read the first and the third, and its backup is restored.
The second day alone is then ingested, or with `all` the three days.
With `earlier`, this build has read the last two days, with no retention, and the first is ingested.
With `control` this build makes the backup, and the second day is the missing one."""

import json
import os
import sys

from lib.base import CONTROL, T, must, say
from lib.operator import NEW, S, cli, install, main, refused_as_late, scans_file, sh, status, up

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
        if not refused_as_late(cli("ingest", *day, "--wait", d=R)):
            return "a capture from before the backup is not refused"
    must(cli("ingest", "-r", last := scans_file("last", 1, 20, 1_700_400_000), "--wait", d=R))
    days.remove(missing)
    want = figures(sh(S, "detect", *sum(days, []), "-r", later, "-r", last, "--incidents"))
    got, saved = figures(cli("incidents", "--json", "--top", 99, d=R)), status(R)["alerts"]
    wrong = [(got.get(it), want[it]) for it in want if got.get(it) != want[it]]
    say(len(want), "incidents;", saved, "alerts")
    return (
        wrong or saved != 80
    ) and f"{saved} of 80 alerts are saved, and {len(wrong)} incidents differ, such as {wrong[:1]}"


main(body, NEW if CONTROL or EARLIER else os.environ["SEINE_FORMAT_6"])
