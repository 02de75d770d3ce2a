#!/usr/bin/env python3
"""docs/history.md: an archiver turns the history on, "and it stays on until an operator turns it off".

All keepers lose their disks, and `seine keepers found --again` starts over, while the worker nodes and the archiver run on.
Flows must be recorded again, or the status must name a problem. With `control` the archiver is restarted too."""

import shutil
import time

from lib import history_rig as rig
from lib import operator
from lib.base import CONTROL, T, must, say
from lib.operator import cli, verdict
from lib.operator_rig import KEEPERS, archiver, kinds, machines


def body():
    machines("w1")
    archiver()
    rig.ingest(rig.visits("a", 1, 100, rig.T0))
    assert rig.stored(100, t=30)
    operator.end(*KEEPERS)
    shutil.rmtree(T + "/data")
    [operator.keeper(k) for k in KEEPERS]
    must(cli("keepers", "found", "--again"))
    operator.ready()
    if CONTROL:
        operator.end("a1"), time.sleep(1), archiver(), time.sleep(3)
    rig.ingest(rig.visits("b", 2, 100, rig.T0 + 20))
    if not rig.stored(200, t=20) and not kinds():
        say(verdict(), rig.history(), rig.flows("--host", "10.2.0.0/16").text)
        return "none of 100 later flows is recorded, and no problem is named"


operator.main(body)
