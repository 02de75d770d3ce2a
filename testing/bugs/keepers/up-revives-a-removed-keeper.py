#!/usr/bin/env python3
"""After a cluster's data is given up, `seine up` starts a keeper that was removed long ago, with the folder that it left behind.

A keeper is replaced when the log has 10 alerts, and the log grows to 20. Then the data folders of all the cluster's keepers are emptied, as
docs/operations.md says. `seine up` must found an empty cluster, but waits for ever. With `dead` the keeper had crashed before it was removed,
and `up` brings back its old half of the log with no word. With `mounted` its folder is a mount point, and with `old` 0.4.0 ($SEINE_0_4)
removed it. With `control` its folder is emptied too."""

import os
import shutil
import signal
import sys

from lib.base import CONTROL, D, must
from lib.local import nodes
from lib.operator import NEW, alerts, cli, install, main, scans_file, sh, show, up


def feed(n):
    must(cli("ingest", "-r", "tap=" + scans_file(f"f{n}", n, 10, 1.7e9 + 100 * n), "--wait"))


def keepers():
    return [name for name in nodes() if name.startswith("keeper")]


def body():
    if "old" in sys.argv:
        install(os.environ["SEINE_0_4"])
    up("--shards", 8)
    if "mounted" in sys.argv:
        must(sh("mount", "--bind", *[D + "/data/keeper-1"] * 2))
    feed(1)
    if "dead" in sys.argv:
        os.kill(nodes()["keeper-1"]["pid"], signal.SIGKILL)
    must(cli("keepers", "add"))
    must(cli("keepers", "remove", "keeper-1"))
    if "old" in sys.argv:
        install(NEW)
        must(cli("upgrade"))
    feed(2)
    must(cli("down"))
    for name in keepers() + ["keeper-1"] * CONTROL:
        shutil.rmtree(f"{D}/data/{name}", ignore_errors=True)
    if show(cli("up", t=20)).returncode:
        return "`up` does not bring the cluster up"
    count = len(alerts())
    return count and f"the log has {count} of the 20 alerts that were given up, and the keepers are {keepers()}"


main(body)
