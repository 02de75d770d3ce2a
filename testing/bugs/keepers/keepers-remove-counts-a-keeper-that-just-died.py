#!/usr/bin/env python3
"""Of four keepers one is dead, and still holds its replicas. `seine keepers remove` of another counts it, and then waits without end, also
after the dead one's replicas have been rebuilt (on the keeper that is to go). In `control` the command comes after that rebuild, and refuses."""

import os

from lib.base import CONTROL, must, say
from lib.local import nodes
from lib.operator import cli, main, show, status, until, up, verdict


def keepers():
    return {k["name"]: k for k in status()["keepers"]}


def body():
    up("--shards", 16, "--tune", "replace_keeper_after_ms=10000")
    must(cli("keepers", "add"))
    assert until(lambda: keepers()["keeper-4"]["replicas"])
    must(cli("keepers", "wait"))
    os.kill(nodes()["keeper-4"]["pid"], 9)
    assert until(lambda: not keepers()["keeper-4"]["replicas" if CONTROL else "up"])
    removed = show(cli("keepers", "remove", "keeper-1", t=40))
    say(verdict(), [(k["name"], k["up"], k["retired"], k["replicas"]) for k in keepers().values()])
    return removed.returncode == 124 and "keepers remove neither ends nor refuses"


main(body)
