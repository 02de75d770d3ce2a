#!/usr/bin/env python3
"""docs/upgrading.md: `seine down` drains, so that any later build can start on its data.

Control's leader is paused for 3 s, so that the lead goes away and comes back. `seine down` follows, and the next build's `seine up`.
With `control` nobody is paused."""

import time

from lib import local, operator
from lib.base import CONTROL, until
from lib.operator import cli, install, show, status
from lib.operator_rig import next_build, time_goes_on, watched_tap


def leader():
    return next((it["leader"] for it in status().get("groups", []) if it["name"] == "control"), None)


def body():
    operator.up("--keepers", 3)
    watched_tap()
    first = until(leader, 20, 0.1)
    if not CONTROL:
        local.sig("STOP", first)
        time.sleep(3)
        assert until(lambda: leader() not in (None, first), 20, 0.1), "the lead stays"
        local.sig("CONT", first)
    assert until(lambda: leader() == first, 60, 0.2), "the lead does not come back"
    assert time_goes_on(30)
    said = show(cli("down")).stderr
    install(next_build())
    return ("not drained" in said or show(cli("up")).returncode) and "the cluster was stopped with no drain"


operator.main(body)
