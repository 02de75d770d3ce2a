#!/usr/bin/env python3
"""docs/operations.md: after a restore `seine alerts --follow` exits with 1. If the build changes with the restore, as in going back, it
runs the installed program with `--from` and without the log's mark. It then skips the restored log's new alerts in silence.
With `control` the copy is restored under this release."""

import os
import shutil

from lib.base import CONTROL, D, T, must, say, spawn
from lib.local import key, parse_growing
from lib.operator import NEW, S, alerts, cli, install, main, scans_file, sh, tail, until, up

OLD = os.environ["SEINE_0_4"]


def feed(n, count):
    must(cli("ingest", "-r", "tap=" + scans_file(f"f{n}", n, count, 1.7e9 + 100 * n), "--wait"))


def printed():
    return set(map(key, parse_growing(T + "/out")))


def body():
    up("--shards", 16)
    feed(1, 10)
    must(cli("down"))
    must(sh("cp", "-a", D + "/data", T + "/copy"))
    install(NEW)
    up()
    follower = spawn("follow", S, "alerts", "--follow", "--dir", D, stdout=open(T + "/out", "w"))
    feed(2, 10)
    assert until(lambda: len(printed()) == 20)
    must(cli("down"))
    install(NEW if CONTROL else OLD)
    shutil.rmtree(D + "/data")
    must(sh("cp", "-a", T + "/copy", D + "/data"))
    up()
    feed(3, 15)
    until(lambda: follower.poll() is not None, 8)
    skipped = set(map(key, alerts())) - printed()
    say("exit", follower.poll(), tail("follow", 1))
    return follower.poll() is None and skipped and f"it goes on, and has skipped {len(skipped)} saved alerts"


main(body, OLD)
