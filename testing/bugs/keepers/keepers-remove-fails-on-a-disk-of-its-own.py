#!/usr/bin/env python3
"""A keeper of a cluster on one machine has a disk of its own, mounted at its data folder. `keepers remove` kills it, fails to rename
the mount point, and leaves it listed, however often it is run. In `control` the folder is a plain one."""

import os

from lib.base import CONTROL, D, must
from lib.local import nodes
from lib.operator import cli, main, sh, show, up


def body():
    up("--shards", 8)
    must(cli("down"))
    folder = D + "/data/keeper-1"
    if not CONTROL:
        os.rename(folder, D + "-disk")
        os.mkdir(folder)
        must(sh("mount", "--bind", D + "-disk", folder))
    must(cli("up"))
    must(cli("keepers", "add"))
    codes = [show(cli("keepers", "remove", "keeper-1")).returncode for _ in range(2) if "keeper-1" in nodes()]
    show(cli("status"))
    return "keeper-1" in nodes() and f"`keepers remove` exits with {codes}, and the keeper is still listed"


main(body)
