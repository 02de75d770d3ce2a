#!/usr/bin/env python3
"""docs/lists.md: lists take at most a fifteenth of the smallest node's memory. docs/operations.md: a node stays within its limit.

A backup with a feed of a million names is restored onto nodes of 128 MiB, where `lists load` would refuse that feed.
The restore must be refused too, or keep the limit. With `control` the feed has 100,000."""

from lib import local, operator
from lib.base import CONTROL, T, must, say
from lib.operator import cli, show


def body():
    operator.up("--shards", 16)
    open(T + "/feed", "w").write(
        "".join(f"host{i}.{i * 7919 % 100003}.example\n" for i in range(10 ** (5 if CONTROL else 6)))
    )
    must(cli("lists", "load", "threats", T + "/feed")), must(cli("backup", "--to", T + "/backup")), must(cli("down"))
    if show(cli("restore", "--from", T + "/backup", "--memory", "128MiB", "--workers", 2, d=T + "/new")).returncode:
        return CONTROL and "it is refused"

    def peak(pid):
        return next(int(it.split()[1]) >> 10 for it in open(f"/proc/{pid}/status") if it.startswith("VmHWM"))

    say(peaks := {name: peak(it["pid"]) for name, it in local.nodes(T + "/new").items()})
    return max(peaks.values()) > 128 and f"a node has taken {max(peaks.values())} of 128 MiB"


operator.main(body)
