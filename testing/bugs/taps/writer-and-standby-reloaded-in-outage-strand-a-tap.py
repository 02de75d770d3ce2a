#!/usr/bin/env python3
"""An ingress and its standby share a config and a spool folder. The operator takes some taps out and reloads both, while the keepers are away for 7 s.
Each old process takes the other for the successor of those taps, and both give them up after 4 s. Such a tap stays open with its frames in
a spool that nobody reads, so all alerts wait without end. It is a race, so it is tried with several taps, and up to four times.
With `control` the reloads come after the outage."""

import json
import os
import re
import signal
import time

from lib.base import CONTROL, D, S, T, log, main, spawn, stop
from lib.live import await_sources, keepers, problems, source, traffic, up
from lib.local import sig, status
from lib.taps import tap


def until(condition, seconds):
    deadline = time.time() + seconds
    while not condition() and time.time() < deadline:
        time.sleep(0.2)
    return condition()


def attempt(turn):
    def configure(names):
        open(T + "/seine.toml", "w").write(f'[ingest]\nring = "96MiB"\ninterface = {json.dumps(names)}\n')

    def reload():
        configure([kept])
        [process.send_signal(signal.SIGHUP) for process in both]

    def start(name, *flags):
        return spawn(name + turn, S, "ingest", "--dir", D, "--config", T + "/seine.toml", *flags)

    def still_open():
        st = status()
        return [n for n in removed if (source(n, st) or {}).get("standing") != "ended"]

    kept, *removed = [f"{turn}{i}" for i in range(3)]
    tap(kept, *removed, witness=False)
    configure([kept, *removed])
    both = [start("writer")]
    await_sources(kept, *removed)
    both.append(start("standby", "--standby"))
    assert until(lambda: all(source(n)["standbys"] for n in removed), 20), "no standby"
    stop.clear()
    traffic(kept, *removed)
    time.sleep(1)
    sig("STOP", *keepers())
    time.sleep(1)
    CONTROL or reload()
    time.sleep(6)
    sig("CONT", *keepers())
    if CONTROL:
        await_sources(kept, *removed)
        reload()
    for process in both:
        process.wait(40)
    if not until(lambda: not still_open(), 20):
        behind = time.time() - status()["saved_ns"] / 1e9
        return f"both old processes have gone, {still_open()} are open, alerts are {behind:.0f} s behind: {problems()}"
    stop.set()
    for name in ("standby", "writer"):
        os.kill(int(re.search(r"The successor (\d+) is capturing", log(name + turn))[1]), signal.SIGTERM)


def body():
    up()
    for turn in "abcd":
        if fault := attempt(turn):
            return fault


main(body)
