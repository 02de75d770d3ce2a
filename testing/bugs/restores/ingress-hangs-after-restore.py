#!/usr/bin/env python3
"""After the keepers' folders are restored from a copy, a live ingress that kept running never gets another frame accepted.

All keepers are stopped, copied and started. 15 s later they are stopped, the copy is put back, and they start again, with new worker nodes.
What was saved in between is given up. But scanners that pass the tap after the restore must be named, or else the ingress must exit, so that
its unit restarts it. With `workers` the ingress is restarted and the worker node keeps running: then it is the one that is stuck. With `control` the keepers restart without the copy being put back."""

import shutil
import signal
import sys
import time

from lib.base import CONTROL, D, P, T, must, say
from lib.local import key, wait_for_taps
from lib.operator import alerts, end, ingest, init, keeper, main, ready, scanners, sh, status, traffic, verdict, worker
from lib.taps import sent, tap

K = ["k1", "k2", "k3"]


def body():
    init()
    [keeper(k) for k in K]
    worker("w1")
    ready()
    tap("east")
    ingest("in", d=D + "/access/ingress")
    wait_for_taps("east")
    traffic(slow=False)
    time.sleep(5)
    end(*K, sig=signal.SIGTERM)
    must(sh("cp", "-a", T + "/data", T + "/copy"))
    [keeper(k) for k in K]
    time.sleep(15)
    end(*K, sig=signal.SIGTERM)
    end("in" if "workers" in sys.argv else "w1")
    if not CONTROL:
        shutil.rmtree(T + "/data")
        must(sh("cp", "-a", T + "/copy", T + "/data"))
    [keeper(k) for k in K]
    restored = time.time()
    while time.time() < restored + 45:
        if P["in"].poll() is not None:
            ingest("in", d=D + "/access/ingress")
        if P["w1"].poll() is not None:
            worker("w1")
        time.sleep(1)
    named = {key(a)[1].split()[0] for a in alerts()}
    due = [s for at, s in scanners if restored + 15 < at < time.time() - 15]
    source = status()["sources"][0]
    say("sent", sent["east"], {k: source[k] for k in ("accepted", "refused", "missed")}, verdict())
    unnamed = [s for s in due if s not in named]
    return unnamed and f"{len(unnamed)} of {len(due)} scanners from 15 to 30 s after the restore are unnamed"


main(body)
