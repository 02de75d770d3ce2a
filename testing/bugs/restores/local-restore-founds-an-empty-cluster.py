#!/usr/bin/env python3
"""On one machine, `seine up` after a restore passes the copy over, and founds an empty cluster with no word.

A cluster of one keeper has it replaced twice. That keeper's data folder is copied, and it is replaced too. All data folders are emptied, and
the copy is put back. `seine up` must show the copy's 10 alerts, or fail. With `control` the keeper is replaced only once before the copy."""

import shutil

from lib.base import CONTROL, D, T, must, say
from lib.operator import alerts, cli, main, scans_file, sh, show, up, verdict


def replace(number):
    must(cli("keepers", "add"))
    must(cli("keepers", "remove", f"keeper-{number}"))


def body():
    up("--shards", 8, "--keepers", 1)
    must(cli("ingest", "-r", "tap=" + scans_file("f", 1, 10, 1.7e9), "--wait"))
    copied = 2 if CONTROL else 3
    [replace(number) for number in range(1, copied)]
    must(cli("down"))
    must(sh("cp", "-a", f"{D}/data/keeper-{copied}", T + "/copy"))
    must(cli("up"))
    replace(copied)
    must(cli("down"))
    shutil.rmtree(D + "/data")
    shutil.copytree(T + "/copy", f"{D}/data/keeper-{copied}")
    r = show(cli("up", t=30))
    if r.returncode:
        return r.returncode == 124 and "`up` waits for ever"
    say(verdict())
    return len(alerts()) != 10 and f"`up` exits with 0, and the log has {len(alerts())} alerts, not the copy's 10"


main(body)
