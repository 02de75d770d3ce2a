#!/usr/bin/env python3
"""An upgrade from the last release in the documented order: install, reload the ingress, switch the cluster. The config no longer has west.
"A tap that is no longer there is ended." But west stays open with no ingress, so all alerts wait without end.
With `control` west stays in the config. With `added` the config gains north instead, and with `down` west's link is down."""

import json
import os
import shutil
import signal
import sys

from lib import base
from lib import live as rig
from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.live import at, await_sources, link, now, problems, scans, source, traffic, up
from lib.local import cli, parse
from lib.taps import tap


def install(program):
    shutil.copy(program, T + "/next")
    os.rename(T + "/next", T + "/seine")


def body():
    def configure(*names):
        open(T + "/seine.toml", "w").write(f'[ingest]\nring = "96MiB"\ninterface = {json.dumps(names)}\n')

    install(os.environ["SEINE_FORMAT_7"])
    base.S = T + "/seine"
    up()
    tap("east", "west", "north", witness=False)
    configure("east", "west")
    old = spawn("ingest", base.S, "ingest", "--dir", D, "--config", T + "/seine.toml")
    await_sources("east", "west")
    traffic("east", "west")
    install(S)
    if "added" in sys.argv:
        configure("east", "west", "north")
    elif "down" in sys.argv:
        link("west", "down")
    elif not CONTROL:
        configure("east")
    old.send_signal(signal.SIGHUP)
    at(4)
    assert cli("down").returncode == 0 and cli("up").returncode == 0
    at(now() + 20)
    named = {a["src_ip"] for a in parse(cli("alerts").stdout)}
    due = [c for c, (n, t) in list(scans.items()) if n == "east" and t < rig.t0 + now() - 4]
    lacking, standing = [c for c in due if c not in named], source("west")["standing"]
    print(log("ingest"), f"old: {old.poll()}; west is {standing};", problems())
    return (
        lacking
        and f"{len(lacking)} of {len(due)} scanners on east are not named 20 s after the switch; west is {standing}"
    )


main(body)
