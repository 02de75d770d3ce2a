#!/usr/bin/env python3
"""The operator takes west out of the config and reloads, while the keepers are away for 7 s. "A tap that is no longer there is ended."
But the old process gives west up after 4 s, though it runs on until the cluster is back. West stays open with its frames in a spool that
nobody reads, so all alerts wait without end. With `control` the reload comes after the outage."""

import json
import signal

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.live import at, await_sources, delays, keepers, problems, source, traffic, up
from lib.local import follow, sig
from lib.taps import tap


def body():
    def reload(names, old=None):
        open(T + "/seine.toml", "w").write(f'[ingest]\nring = "96MiB"\ninterface = {json.dumps(names)}\n')
        old and old.send_signal(signal.SIGHUP)

    up()
    tap("east", "west", witness=False)
    follow()
    reload(["east", "west"])
    old = spawn("ingest", S, "ingest", "--dir", D, "--config", T + "/seine.toml")
    await_sources("east", "west")
    traffic("east", "west")
    at(1)
    sig("STOP", *keepers())
    at(2)
    CONTROL or reload(["east"], old)
    at(8)
    sig("CONT", *keepers())
    at(11)
    CONTROL and reload(["east"], old)
    at(30)
    named, standing = sum(t > 2 for t, _ in delays()), source("west")["standing"]
    print(log("ingest"), f"old: {old.poll()}; west is {standing}; {problems()}; {named} named")
    return named < 20 and f"22 s after the outage west is {standing}, and {named} scanners since its start are named"


main(body)
