#!/usr/bin/env python3
"""On one machine, `seine keepers restore` brings back a keeper that no command can start, and the next `keepers remove` never returns.

`remove` takes the keeper off nodes.json, and `restore` does not put it back. After `restore` and `up`, either the keeper runs or `restore` has
failed. With `control` a keeper is added instead."""

import time

from lib.base import CONTROL, must, say
from lib.operator import cli, main, show, up, verdict


def body():
    up()
    must(cli("keepers", "add"))
    must(cli("keepers", "remove", "keeper-1"))
    time.sleep(4)
    if show(cli("keepers", *(["add"] if CONTROL else ["restore", "keeper-1"]))).returncode:
        return
    show(cli("up"))
    time.sleep(4)
    say(verdict())
    if show(cli("keepers", "remove", "keeper-2", t=30)).returncode == 124:
        return "the restored keeper stays down, and `keepers remove` waits for it"


main(body)
