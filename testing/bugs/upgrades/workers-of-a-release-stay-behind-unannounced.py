#!/usr/bin/env python3
"""docs/upgrading.md: worker nodes of 0.7.0 follow a switch only once all that they talk to has fallen silent, so the drain names what would not.

A cluster of 0.7.0 across machines has a removed keeper that still runs, or with `archiver` one that answers often. The operator
stops what `seine drain` names. Alerts must go on within 40 s of the switch. With `control` there is no such node."""

import os
import signal
import sys

from lib import operator
from lib.base import CONTROL, D, must, until
from lib.operator import NEW, cli, end, install, keeper, show, status
from lib.operator_rig import archiver, machines, reload, time_goes_on, watched_tap

OLD = os.environ["SEINE_FORMAT_8"]


def body():
    machines("w1", "w2")
    keepers, talker = ["k1", "k2", "k3"], None
    if "archiver" in sys.argv and not CONTROL:
        must(cli("reshape", "--tune", "archive_after_ms=2000"))
        archiver("--name", talker := "a1")
    elif not CONTROL:
        must(cli("grant", "keeper", "k4", "--out", D + "/access/k4"))
        keeper("k4")
        assert until(lambda: len(status()["keepers"]) == 4, 20, 0.2)
        must(cli("keepers", "remove", talker := keepers.pop()))
        keepers.append("k4")
    ingress = watched_tap()
    install(NEW)
    reload(ingress)
    drained = show(cli("drain", "--with", OLD))
    if drained.returncode and talker in drained.stderr:
        end(talker, sig=signal.SIGTERM)
        assert until(lambda: not cli("drain", "--with", OLD).returncode, 30, 0.5), "no drain after it has stopped"
    end(*keepers, sig=signal.SIGTERM)
    [keeper(k) for k in keepers]
    return not time_goes_on(40) and "no alert is saved in 40 s after the switch"


operator.main(body, OLD)
