#!/usr/bin/env python3
"""With under 512 MiB free on the keepers, a paced file with --shed is refused outright during each round of checkpoints, in an idle cluster.

It should wait or spool, as a tap does. `checkpoint_after_bytes` is lowered only to bring the first round sooner (`default` leaves it, and takes
a heavier input). With `control` the disks have room."""

import os
import sys

from lib.base import CONTROL, T, must
from lib.operator import cli, init, keeper, main, ready, sh, show, worker


def body():
    default = "default" in sys.argv
    init(3, *([] if default else ["--tune", "checkpoint_after_bytes=4000000"]))
    for k in ("k1", "k2", "k3"):
        os.makedirs(f"{T}/data/{k}")
        must(sh("mount", "-t", "tmpfs", "-o", "size=" + ("8G" if CONTROL else "480M"), "x", f"{T}/data/{k}"))
        keeper(k)
    worker("w1")
    ready()
    spec = "rate=300k,read=60%,seconds=25" if default else "rate=100k,seconds=6"
    r = show(cli("ingest", "-r", "t=gen:seed=3," + spec, "--pace", "realtime", "--shed", "--wait"))
    assert r.returncode in (0, 3)
    if r.returncode:
        return "frames were refused, though the cluster was not behind"


main(body)
