#!/usr/bin/env python3
"""Of four keepers one has just died. `seine keepers remove keeper-1` fails with "start keeper-4 or another first", as it does when it has changed nothing.
But keeper-1 stays retired: once keeper-4 is back, it is emptied, and is no spare. In `control` the command comes after the rebuild, and gives the same sentence."""

import os
import time

from lib.base import CONTROL, must, say
from lib.local import nodes
from lib.operator import cli, main, show, status, until, up, verdict


def keepers():
    return {k["name"]: k for k in status()["keepers"]}


def tell():
    say(verdict(), [(k["name"], k["up"], k["retired"], k["replicas"]) for k in keepers().values()])


def body():
    up("--shards", 16, "--tune", "replace_keeper_after_ms=10000")
    must(cli("keepers", "add"))
    assert until(lambda: keepers()["keeper-4"]["replicas"])
    must(cli("keepers", "wait"))
    os.kill(nodes()["keeper-4"]["pid"], 9)
    assert until(lambda: not keepers()["keeper-4"]["replicas" if CONTROL else "up"])
    removed = show(cli("keepers", "remove", "keeper-1", t=40))
    assert removed.returncode == 1
    tell()
    must(cli("up"))
    time.sleep(10)
    tell()
    return keepers()["keeper-1"]["retired"] and "a command that refused has retired keeper-1"


main(body)
