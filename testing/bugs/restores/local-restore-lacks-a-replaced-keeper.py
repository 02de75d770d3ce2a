#!/usr/bin/env python3
"""A cluster from `seine up` cannot be restored from its keepers' folders once one of those keepers has been replaced.

The data folders are copied. Later keeper-1 is replaced, which takes it off nodes.json. The later keeper's folder is emptied and the copies are put
back, as docs/operations.md says. No command starts keeper-1, and the others wait for it. With `empty`, all folders are emptied instead, which is
the documented way to give up the data. With `control` a keeper is only added."""

import os
import shutil
import sys

from lib.base import CONTROL, D, T, must
from lib.operator import cli, main, scans_file, sh, show, up


def body():
    up("--shards", 32)
    must(cli("ingest", "-r", "tap=" + scans_file("a", 1, 10, 1.7e9), "--wait"))
    must(cli("down"))
    must(sh("cp", "-a", D + "/data", T + "/copy"))
    must(cli("up"))
    must(cli("keepers", "add"))
    if not CONTROL:
        must(cli("keepers", "remove", "keeper-1"))
    must(cli("down"))
    for name in os.listdir(D + "/data"):
        shutil.rmtree(f"{D}/data/{name}")
        os.mkdir(f"{D}/data/{name}")
    if "empty" not in sys.argv:
        must(sh("cp", "-a", T + "/copy/.", D + "/data"))
    if show(cli("up", t=20)).returncode:
        return show(cli("restart", "keeper-1", t=10)).returncode and "neither `up` nor `restart` starts keeper-1"


main(body)
