#!/usr/bin/env python3
"""docs/upgrading.md, "Going back": copy the keepers' data and access folders, and later restore them and start the earlier build.

A local cluster of 0.6.0 is upgraded, and the new flow history is tried. It then goes back by those steps. With `control` it has no history."""

import shutil

from lib import operator
from lib.base import CONTROL, D, T, must, sh
from lib.operator import NEW, OLD, alerts, cli, install, scans_file, show

PARTS = ["data", "access"]


def body():
    operator.up("--shards", 16)
    must(cli("ingest", "-r", scans_file("a", 1, 5, 1_700_000_000), "--wait"))
    must(cli("down"))
    [must(sh("cp", "-a", f"{D}/{it}", f"{T}/{it}")) for it in PARTS]
    must(cli("up"))
    install(NEW)
    must(cli("upgrade"))
    must(cli("up", *["--history", "7d"] * (not CONTROL)))
    must(cli("down"))
    for it in PARTS:
        shutil.rmtree(f"{D}/{it}")
        must(sh("cp", "-a", f"{T}/{it}", f"{D}/{it}"))
    must(sh(NEW, "keepers", "mark-restored", *[f"{D}/data/keeper-{n}" for n in (1, 2, 3)]))
    install(OLD)
    return (show(cli("up")).returncode or len(alerts()) != 5) and "the earlier build does not start"


operator.main(body, OLD)
