#!/usr/bin/env python3
"""docs/monitoring.md: a keeper with under 32 MiB free is named as `disk_full`, and whatever costs alerts is a named problem.

Another program fills the disk of all three keepers, beside a live tap. A job then loads the feed.
Alerts have stopped, and `seine status` should name the disks.
With `control` only one keeper's disk fills."""

import os
import time

from lib import base, operator
from lib.base import CONTROL, D, T, must, say, sh, spawn
from lib.operator import cli
from lib.operator_rig import watched_tap

FOLDERS = [f"{D}/data/keeper-{n}" for n in (1, 2, 3)]


def body():
    os.makedirs(D, mode=0o700)
    for folder in FOLDERS:
        os.makedirs(folder)
        must(sh("mount", "-t", "tmpfs", "-o", "size=150m,mode=700", "none", folder))
    operator.up("--shards", 16)
    watched_tap()
    [sh("sh", "-c", f"cat /dev/zero > {it}/other") for it in FOLDERS[: 1 if CONTROL else 3]]
    open(T + "/feed", "w").write("".join(f"host{n}.example\n" for n in range(1000)))
    spawn("load", base.S, "lists", "load", "--dir", D, "threats", T + "/feed")
    time.sleep(5)
    answers = [cli("status", *flags) for flags in ([], ["--json"], [])]
    texts = [it.stdout + it.stderr for it in answers]
    say(texts[0]) if not CONTROL else None
    return (
        not any("full disk" in it or "space" in it or "disk_full" in it for it in texts)
        and "the status has no word of a full disk"
    )


operator.main(body)
