#!/usr/bin/env python3
"""docs/history.md: records stay for `--history`, within `--history-size`, which is otherwise a tenth of "its disk".

A local cluster keeps its history with `--history 7d --history-size 1GiB`. The operator then asks for `--history 14d`, to keep more.
With `mount` no size is ever given, and D/history is a large disk of its own. With `control` the size is given each time."""

import os
import sys
import time

from lib import base
from lib import history_rig as rig
from lib.base import CONTROL, D, must, say, sh

MOUNT, SIZE = "mount" in sys.argv, ["--history-size", "1GiB"]


def mount(path, size):
    os.makedirs(path)
    must(sh("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "none", path))


def body():
    # A small D stands for a system disk. The keepers have room of their own.
    mount(D, "10m"), mount(D + "/data", "4g")
    if MOUNT:
        mount(D + "/history", "4g")
    rig.up("--history", "7d", *SIZE * (CONTROL or not MOUNT), "--tune", "archive_after_ms=500", "--shards", 16)
    for n in range(6):
        timed = [
            it
            for i in range(6000)
            for it in rig.look_up(
                rig.T0 + 100 * n + i / 100,
                f"10.{n}.{i // 250}.{1 + i % 250}",
                os.urandom(30).hex() + ".example",
                "192.0.2.7",
            )
        ]
        rig.ingest(rig.pcap(f"{base.T}/{n}.pcap", sorted(timed, key=lambda it: it[0])))
        assert rig.stored(6000, "--host", f"10.{n}.0.0/16", t=20) or MOUNT
    if not MOUNT:
        assert rig.flows().records.total() == 36000
        say(rig.up("--history", "14d", *SIZE * CONTROL).stderr)
    time.sleep(8)
    left = rig.flows().records.total()
    say(rig.history(), rig.local.nodes()["archiver-1"]["command"][6:10])
    return left != 36000 and f"{36000 - left} of 36,000 records were deleted, seconds after they were stored"


base.main(body)
