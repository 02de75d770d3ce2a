#!/usr/bin/env python3
"""docs/upgrading.md: `seine alerts --follow` goes on with the installed program. It is started again with its own flags, so a
relative `--since`, the way to follow only new alerts, is read anew. The alerts that the upgrade made late are skipped in silence.
With `control` the same start is given as a date."""

import os
import shutil
import time

from lib.base import CONTROL, D, T, must, say, spawn, stop
from lib.local import key, parse_growing
from lib.operator import NEW, S, alerts, cli, ingest, install, main, sh, traffic, until, up
from lib.taps import tap


def second_build():
    build = must(sh(NEW, "--version")).stdout.split()[1].encode()
    with open(shutil.which(NEW), "rb") as first, open(T + "/second", "wb") as second:
        second.write(first.read().replace(build, build[:-4] + b"next"))
    os.chmod(T + "/second", 0o755)
    return T + "/second"


def printed():
    return set(map(key, parse_growing(T + "/out")))


def body():
    up("--shards", 16)
    tap("east")
    ingest("tap")
    since = int(time.time()) if CONTROL else "0s"
    follower = spawn("follow", S, "alerts", "--follow", "--since", since, "--dir", D, stdout=open(T + "/out", "w"))
    time.sleep(2)
    traffic(every=0.05, slow=False)
    assert until(lambda: len(printed()) > 20)
    install(second_build())
    must(cli("upgrade"))
    time.sleep(5)
    stop.set()
    time.sleep(4)
    saved = set(map(key, alerts()))
    assert follower.poll() is None
    say(f"saved {len(saved)}, printed {len(printed())}")
    return saved - printed() and f"it goes on, and has skipped {len(saved - printed())} saved alerts"


main(body)
