#!/usr/bin/env python3
"""One ingress reads two taps. West's interface is deleted, which it survives. Then the cluster is upgraded from the last release. No successor can
start while one interface is missing, so the healthy tap east is never admitted, and no alert comes.
With `crash` there is no upgrade: the ingress is killed, and started again each second as its unit does.
With `control` the interface stays."""

import os
import shutil
import signal
import sys
import time

from lib import base
from lib.base import CONTROL, S, T, log, main, sh
from lib.live import at, await_sources, ingest, now, scans, traffic, up
from lib.local import cli, parse
from lib.taps import tap


def install(program):
    shutil.copy(program, T + "/next")
    os.rename(T + "/next", T + "/seine")


def body():
    crashes = "crash" in sys.argv
    install(S if crashes else os.environ["SEINE_FORMAT_7"])
    base.S = T + "/seine"
    up()
    tap("east", "west", witness=False)
    process = ingest("ingest", "east", "west")
    await_sources("east", "west")
    traffic("east")
    if not CONTROL:
        sh("ip", "link", "del", "west")
    at(2)
    if crashes:
        process.kill()
    else:
        install(S)
        process.send_signal(signal.SIGHUP)
        at(4)
        assert cli("down").returncode == 0 and cli("up").returncode == 0
    began, end = time.time(), now() + 24
    while now() < end:
        time.sleep(1)
        if crashes and process.poll() is not None:
            process = ingest("ingest", "east", "west")
    named = {a["src_ip"] for a in parse(cli("alerts").stdout)}
    due = [c for c, (_, t) in list(scans.items()) if began + 4 < t < began + 9]
    lacking = [c for c in due if c not in named]
    print({line for line in log("ingest").split("\n") if line.startswith("error")})
    return lacking and f"{len(lacking)} of {len(due)} scanners on east are not named 15 s later"


main(body)
