#!/usr/bin/env python3
"""k3's machine freezes and is taken for dead. The operator starts k3 on another machine, with an empty disk and a new `--address`, and `keepers wait` returns.
The old machine wakes up. Nothing refuses or names it. Then keepers pause, one at a time: k2 for 2 s, then k1 for 4 s, up to six times. No accepted frame or saved alert
may be lost, and all must resume. A product that stops either k3 passes. With `control` the old machine stays down."""

import json
import threading
import time

from lib.base import CONTROL, main, say
from lib.record import R, alerts, follow, ingest, keepers, must, run, sig, status, tap, until, up
from lib.small import compare, scanners, source, verdict


def flows(seconds):
    n = len(R["seen"])
    return until(lambda: len(R["seen"]) > n + 20, seconds)


def body():
    up(3, workers=1, rules=None, flags="--journals 1 --partitions 1")
    tap("east")
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    stop = threading.Event()
    t = scanners("east", 1, 0.02, stop)
    time.sleep(2)
    sig("STOP", "k3")
    time.sleep(2)
    keepers.append("k4")
    run("k4", "node --dir c/access/k3 --data data-k4 --memory 1GiB --address 127.0.0.1:7404")
    time.sleep(3)
    must("keepers", "wait")
    sig("KILL" if CONTROL else "CONT", "k3")
    time.sleep(5)
    say("status:", verdict())

    def errors():
        return sorted(
            {
                (j["group"], j["error"])
                for k in keepers
                for line in open(k + ".log")
                if "contradicts" in line
                for j in [json.loads(line)]
            }
        )

    for i in range(6):
        sig("STOP", "k2")
        time.sleep(2 + i * 0.13)
        sig("STOP", "k1")
        sig("CONT", "k2")
        time.sleep(4)
        sig("CONT", "k1")
        time.sleep(3)
        if errors() or not flows(5):
            break
    say(f"after {i + 1} rounds:", errors())
    goes_on = flows(5 if errors() else 20)
    say("with every process running, alerts flow:", bool(goes_on), status().get("problems"))
    if errors() or not goes_on:
        return f"committed entries were lost in {sorted({g for g, _ in errors()})}; alerts flow: {bool(goes_on)}"
    stop.set()
    t.join()
    time.sleep(4)
    missing, extra = compare()
    changed = [a for _, a in R["seen"]] != alerts()
    return (
        missing or extra or changed
    ) and f"{len(missing)} alerts are missing; the log differs from what a reader got: {changed}"


main(body)
