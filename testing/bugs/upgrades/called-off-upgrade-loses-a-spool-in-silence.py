#!/usr/bin/env python3
"""This program is installed beside a cluster of the last release ($SEINE_FORMAT_7), and the ingress restarts, is refused and spools.
The upgrade is called off, and the old ingress started again. It cannot read that spool. So the new one must say so as it stops,
and the old one must leave the files alone, count every frame as missed, and name that.
With `control` the old program wrote the spool, in an outage."""

import glob
import os
import signal
import time

from lib.base import CONTROL, P, T, log, say
from lib.live import flood, problems
from lib.operator import (
    NEW,
    end,
    finish,
    ingest,
    init,
    install,
    keeper,
    main,
    ready,
    status,
    tail,
    traffic,
    until,
    verdict,
    worker,
)
from lib.taps import tap

OLD, KEEPERS = os.environ["SEINE_FORMAT_7"], ["k1", "k2", "k3"]


def capture(name):
    ingest(name, "east", "--spool-dir", T + "/spool")


def body():
    init()
    tap("east")
    worker("w")
    [keeper(k) for k in KEEPERS]
    ready()
    capture("first")
    assert until(lambda: any(s["standing"] == "open" for s in status()["sources"]))
    time.sleep(2)
    end("first", sig=signal.SIGTERM)
    end(*KEEPERS) if CONTROL else install(NEW)
    capture("second")
    time.sleep(1)
    done = flood("east", 60000, 7)
    time.sleep(0.5)
    traffic(slow=False, rounds=20)
    done()
    time.sleep(1)
    end("second", sig=signal.SIGTERM)
    [keeper(k) for k in KEEPERS] if CONTROL else install(OLD)
    spool = glob.glob(T + "/spool/**/*.spool", recursive=True)
    assert spool
    capture("third")
    time.sleep(12)
    say(P["third"].poll(), tail("third", 8), verdict())
    is_named = "frames_missed" in problems()
    missing, _, count = finish(4)
    if CONTROL:
        return missing and f"{len(missing)} scans were not named: {count}"
    broken = [
        "earlier build cannot" not in log("second") and "the new ingress gives no warning",
        not all(map(os.path.exists, spool)) and "the spool is changed",
        (count["east"]["uncounted"] or not is_named) and f"the loss is not named: {count}",
    ]
    return [it for it in broken if it]


main(body, OLD)
