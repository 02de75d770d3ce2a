#!/usr/bin/env python3
"""docs/upgrading.md: an upgrade loses no frame, even one that follows a going back.

The keepers of the last release are copied, this release is tried with a tap, and the copy is restored. The tap runs under the last one again, with the same spool folder.
Then the cluster is upgraded once more. The successor must wait for the old ingress's spool, or the scans of the switch are never named.
With `control` the trial's ingress has another spool folder."""

import os
import shutil
import signal
import time

from lib.base import CONTROL, D, T, must
from lib.operator import (
    NEW,
    cli,
    end,
    finish,
    ingest,
    init,
    install,
    keeper,
    main,
    ready,
    sh,
    status,
    traffic,
    until,
    worker,
)
from lib.taps import tap

OLD, KEEPERS = os.environ["SEINE_FORMAT_7"], ["k1", "k2", "k3"]


def start(program):
    install(program)
    for k in KEEPERS:
        keeper(k)
    ready()


def capture(folder):
    ingest("tap", "east", "--spool-dir", f"{T}/{folder}")
    assert until(lambda: any(s["standing"] == "open" for s in status()["sources"]))
    time.sleep(1.5)


def body():
    init()
    tap("east")
    worker("w")
    start(OLD)
    end(*KEEPERS)
    must(sh("cp", "-a", T + "/data", T + "/copy"))
    must(sh("cp", "-a", D + "/access", T + "/access"))

    start(NEW)
    for _ in range(2):
        capture("other" if CONTROL else "spool")
        end("tap", sig=signal.SIGTERM)
    end(*KEEPERS)
    shutil.rmtree(T + "/data")
    os.rename(T + "/copy", T + "/data")
    must(sh("cp", "-a", T + "/access/.", D + "/access"))
    start(OLD)
    capture("spool")

    traffic(every=0.1, slow=False)
    time.sleep(1)
    end(*KEEPERS, sig=signal.SIGTERM)
    start(NEW)
    must(cli("keepers", "wait"))
    time.sleep(4)
    missing, _, count = finish(4)
    return missing and f"{len(missing)} scans were not named, and {count['east']['missed']} frames were missed"


main(body, OLD)
