#!/usr/bin/env python3
"""`seine up --memory` is "the most memory that each node uses", and the archiver is one of its nodes.

A cluster with 256 MiB a node reads 40 s of a carrier's traffic. With `control` it is a twentieth of that."""

from lib import base, local
from lib import history_rig as rig
from lib.base import CONTROL, must, say, until
from lib.local import cli


def body():
    rig.up("--history", "1d", "--shards", 16, memory="256MiB")
    must(
        cli(
            "ingest",
            "-r",
            f"gen:seed=1,carrier,tiny,cut,taps=1,attacks=none,seconds=40,rate={15 if CONTROL else 300}k",
            "--wait",
            t=200,
        )
    )
    assert until(lambda: not rig.history()["unarchived_bytes"], 60, 1)

    def peak(pid):
        return next(int(it.split()[1]) >> 10 for it in open(f"/proc/{pid}/status") if it.startswith("VmHWM"))

    say(rig.history(), peaks := {name: peak(it["pid"]) for name, it in local.nodes().items()})
    return peaks["archiver-1"] > 256 and f"the archiver has taken {peaks['archiver-1']} of 256 MiB"


base.main(body)
