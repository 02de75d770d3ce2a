#!/usr/bin/env python3
"""`seine up --dir COPY` starts the nodes on the ORIGINAL folder's data, since nodes.json holds absolute paths.

A stopped cluster of $SEINE_FORMAT_7 is copied, and the new program is tried on the copy. The original must stay as it was, so that $SEINE_FORMAT_7 still runs it,
and `up` and `down` on the copy must work on the copy, or refuse it. With `moved` the folder is renamed instead, and only $SEINE is used.
With `control` the new program is tried on a cluster of its own."""

import os
import sys

from lib.base import CONTROL, D, T, must, say
from lib.operator import NEW, OLD, cli, install, main, scans_file, sh, show, up

MOVED, COPY = "moved" in sys.argv, T + "/copy"


def running():
    return [line for line in sh("ps", "ax", "-o", "args").stdout.splitlines() if " node " in line]


def body():
    up()
    must(cli("ingest", "-r", "tap=" + scans_file("a", 1, 10, 1.7e9), "--wait"))
    must(cli("down"))
    if MOVED:
        there = D if CONTROL else COPY
        os.rename(D, there)
        return show(cli("up", d=there, t=100)).returncode and "a cluster whose folder was renamed does not start"
    if not CONTROL:
        must(sh("cp", "-a", D, COPY))
    install(NEW)
    show(cli("up", d=COPY, t=100))
    show(cli("down", d=COPY))
    left = [line for line in running() if D + "/" in line]
    say(len(left), "nodes still run on the original's data")
    cli("down")
    install(OLD)
    back = show(cli("up", t=30))
    return [
        why
        for why, is_so in (
            ("up on the copy ran the original", left),
            ("the earlier release now refuses the original", back.returncode),
        )
        if is_so
    ]


main(body, NEW if MOVED else OLD)
