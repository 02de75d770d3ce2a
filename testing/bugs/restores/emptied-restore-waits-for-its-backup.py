#!/usr/bin/env python3
"""A restored cluster whose data is given up must start empty, and not wait for its backup. With `refused`, that also holds after a
`seine restore` that the cluster has refused. With `control` the restore is not tried again."""

import shutil
import sys

from lib.base import CONTROL, T, must
from lib.operator import cli, main, show, up

RESTORED = T + "/restored"


def restore():
    return cli("restore", "--from", T + "/backup", "--memory", "512MiB", "--workers", 2, d=RESTORED)


def give_up_data():
    must(cli("down", d=RESTORED))
    shutil.rmtree(RESTORED + "/data")
    return cli("up", d=RESTORED)


def body():
    up("--shards", 16)
    must(cli("backup", "--to", T + "/backup"))
    must(cli("down"))
    must(restore())
    if "refused" in sys.argv:
        must(give_up_data())
        CONTROL or show(restore())
    give_up_data()
    last = cli("alerts", d=RESTORED)
    return last.returncode and last.stderr.splitlines()[-1]


main(body)
