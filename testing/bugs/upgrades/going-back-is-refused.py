#!/usr/bin/env python3
"""The documented way back from an upgrade fails: `local.json` and the forwarder's state are raised to the new format too.

docs/upgrading.md: "to keep the way back open across such a change, stop the cluster and copy the keepers' folders first". This copies each
keeper's data and access folders under $SEINE_FORMAT_7, upgrades, and puts them back. $SEINE_FORMAT_7 must then start, and its forwarder must go on.
With `control` the cluster restarts under $SEINE_FORMAT_7 instead of the upgrade."""

import shutil

from lib.base import CONTROL, D, T, must
from lib.operator import NEW, OLD, cli, install, main, scans_file, sh, show, up


def forward():
    return cli("forward", "--to", T + "/eve.json", "--once")


def body():
    up()
    must(cli("ingest", "-r", "tap=" + scans_file("a", 1, 10, 1.7e9), "--wait"))
    must(forward())
    must(cli("down"))
    for part in ("data", "access"):
        must(sh("cp", "-a", f"{D}/{part}", f"{T}/{part}.copy"))
    install(OLD if CONTROL else NEW)
    must(cli("up"))
    must(forward())
    must(cli("down"))
    install(OLD)
    for part in ("data", "access"):
        shutil.rmtree(f"{D}/{part}")
        must(sh("cp", "-a", f"{T}/{part}.copy", f"{D}/{part}"))
    return [what + " fails" for what, r in (("up", show(cli("up"))), ("forward", show(forward()))) if r.returncode]


main(body, OLD)
