#!/usr/bin/env python3
"""This program is installed beside a cluster of 6cdc6deb ($SEINE_FORMAT_6), and the ingress restarts, is refused and spools.
The upgrade is called off, and the old ingress started again. It must send that spool or stop before it changes it.
With `control` the old program wrote the spool, in an outage."""

import glob
import os
import signal
import time

from lib.base import CONTROL, P, T, say
from lib.live import flood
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

OLD, KEEPERS = os.environ["SEINE_FORMAT_6"], ["k1", "k2", "k3"]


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
    if P["third"].poll() and all(map(os.path.exists, spool)):
        return None
    missing, _, count = finish(4)
    return missing and f"{len(missing)} scans were not named: {count}"


main(body, OLD)
