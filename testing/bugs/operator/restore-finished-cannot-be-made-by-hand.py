#!/usr/bin/env python3
"""docs/backup.md says to make `restore-finished` yourself where a keeper cannot. One that `echo` or an editor has written
is ignored, so a cluster whose data is given up waits for the backup. With `refused`, the files are instead deleted by a
`seine restore` that the cluster refuses. With `control` the files are left as they are."""

import glob
import json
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
    elif not CONTROL:
        must(cli("down", d=RESTORED))
        for path in glob.glob(RESTORED + "/access/*/restore-finished"):
            with open(path, "w") as file:
                print(json.load(open(RESTORED + "/charter.json"))["id"], file=file)
    give_up_data()
    last = cli("alerts", d=RESTORED)
    return last.returncode and last.stderr.splitlines()[-1]


main(body)
