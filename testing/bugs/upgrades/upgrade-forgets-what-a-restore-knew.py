#!/usr/bin/env python3
"""$SEINE_FORMAT_7 restores a backup, and takes its files again. Their attempts count once, and must still do so after an upgrade, and after
a restore of that release's next backup. The same scanners then go on in the same window, and no alert may be saved again.
With `retain` most alerts have been dropped, and the log has snapshots. With `control` this build makes the backups."""

import json
import os
import sys

from lib.base import CONTROL, T, must, say
from lib.operator import NEW, alerts, cli, install, main, scans_file, status, up

MINUTE, FIRST, SECOND = 1_700_000_040, T + "/first", T + "/second"
RETENTION = ["--retain-alerts", 3, "--tune", "snapshot_after_bytes=2000"] * ("retain" in sys.argv)


def restore(backup, d):
    must(cli("restore", "--from", backup, "--workers", 2, "--memory", "512MiB", d=d))


def figures(d):
    listed = json.loads(must(cli("incidents", "--json", "--top", 99, d=d)).stdout)
    return status(d)["alerts"], sorted((it["id"], it["alerts"], it["attempts"]) for it in listed)


def body():
    files = [scans_file(f"f{n}", 1 + n, 5, MINUTE + 7 * n) for n in range(4)]
    up("--shards", 8, *RETENTION)
    [must(cli("ingest", "-r", file, "--wait")) for file in files]
    assert (len(alerts()) < 20) == bool(RETENTION)
    must(cli("backup", "--to", T + "/b1"))
    must(cli("down"))
    restore(T + "/b1", FIRST)
    CONTROL or [must(cli("ingest", "-r", file, "--wait", d=FIRST)) for file in files]
    before = figures(FIRST)
    assert before[0] == 20
    must(cli("backup", "--to", T + "/b2", d=FIRST))
    must(cli("down", d=FIRST))
    install(NEW)
    must(cli("up", d=FIRST))
    restore(T + "/b2", SECOND)
    for d in (FIRST, SECOND):
        if figures(d) != before:
            return f"{d} has {figures(d)}, not {before}"
        must(cli("ingest", "-r", scans_file("again", 1, 7, MINUTE + 40), "--wait", d=d))
        say(d, figures(d)[0], "alerts")
        if figures(d)[0] != 22:
            return "two scanners are new, and five have been named in this window"


main(body, NEW if CONTROL else os.environ["SEINE_FORMAT_7"])
