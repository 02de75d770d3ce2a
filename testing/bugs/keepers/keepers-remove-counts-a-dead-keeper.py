#!/usr/bin/env python3
"""Of four keepers one has died, and its replicas have been rebuilt, so the status says "Keeping up". `seine keepers remove` of another must then
refuse with "3 replicas need 3 keepers; start another first". It counts the dead one, and waits without end, and nothing says for what.
With `control` the dead keeper is removed first."""

import os

from lib.base import CONTROL, must, say
from lib.local import nodes
from lib.operator import cli, main, show, status, until, up, verdict


def held():
    return sum(k["replicas"] for k in status()["keepers"] if k["name"] == "keeper-4")


def body():
    up("--shards", 16, "--tune", "replace_keeper_after_ms=3000")
    must(cli("keepers", "add"))
    assert until(held)
    must(cli("keepers", "wait"))
    os.kill(nodes()["keeper-4"]["pid"], 9)
    assert until(lambda: not held())
    if CONTROL:
        must(cli("keepers", "remove", "keeper-4"))
    removed = show(cli("keepers", "remove", "keeper-1", t=25))
    say(verdict())
    return removed.returncode == 124 and "keepers remove neither ends nor refuses"


main(body)
