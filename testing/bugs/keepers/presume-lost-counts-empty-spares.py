#!/usr/bin/env python3
"""`presume-lost` counts spares that hold nothing toward a majority: it is accepted for two of a group's three voters, and then waits for ever.

Of six keepers, two that share a group die. Control names spares for them, which can never be filled. The third holder restarts. The command
must refuse, as it does with `control`, where no spare has been named yet. (`replace_keeper_after_ms` is lowered only to save a minute.)"""

import itertools
import time

from lib.base import CONTROL, must, say
from lib.operator import cli, end, init, keeper, main, ready, show, status, worker


def body():
    init(
        6,
        "--replicas",
        3,
        "--journals",
        1,
        "--partitions",
        1,
        *([] if CONTROL else ["--tune", "replace_keeper_after_ms=3000"]),
    )
    KS = [f"k{i}" for i in range(1, 7)]
    [keeper(k) for k in KS]
    worker("w1")
    ready()
    time.sleep(3)
    must(cli("keepers", "wait"))
    groups = {g["name"]: set(g["members"]) for g in status()["groups"]}

    def shared(pair):
        return [g for g in groups if set(pair) <= groups[g]]

    dead = min(
        (p for p in itertools.combinations(KS, 2) if shared(p) and "control" not in shared(p)),
        key=lambda p: len(shared(p)),
    )
    third = min(groups[shared(dead)[0]] - set(dead))
    say(dead, "die, and share", shared(dead))
    end(*dead)
    time.sleep(14)
    end(third)
    keeper(third)
    time.sleep(1)
    r = show(cli("keepers", "presume-lost", *dead, "--disks-are-intact", t=12))
    if r.returncode != 1:
        return "it was not refused"


main(body)
