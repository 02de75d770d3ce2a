#!/usr/bin/env python3
"""Five keepers hold three replicas. The leaders of control and of a journal freeze for 36 s, as in a rack's outage. Control has no quorum, while that journal elects another leader.
No clock is touched. An outage costs no frame, so each ingress must run on; one that ends is started again after 1 s, as its unit does.
With `control` the outage lasts 25 s."""

import threading
import time

from lib.base import CONTROL, main, say
from lib.record import ingest, leader, procs, sig, start, status, tap, thread, until, up
from lib.small import compare, counts, scanners, source


def body():
    up(5, 2, "--replicas 3", rules=None)
    groups = {g["name"]: g["members"] for g in status()["groups"]}
    down = groups["control"][::2]
    assert len(set(down) & set(groups["journal-1"])) == 1
    taps, stop, exits = ["a", "b"], threading.Event(), []
    tap(*taps)
    for name in taps:  # The second source gets journal-1.
        ingest(name, name)
        until(lambda name=name: source(name), 20, "the source")

    def unit(name):
        if (code := procs[name].wait()) >= 0:
            exits.append((name, code))
            say(*[row.strip() for row in open(name + ".log") if row.startswith("error")])
            time.sleep(1)
            start(name)

    [thread(unit, name) for name in taps]
    scanners("b", 1, every=0.25, stop=stop)
    until(lambda: {leader("control"), leader("journal-1")} == set(down), 20, "the preferred leaders")
    time.sleep(1)
    sig("STOP", *down)
    time.sleep(25 if CONTROL else 36)
    sig("CONT", *down)
    time.sleep(2)
    stop.set()
    end = time.time() + 2
    until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, "the cluster to catch up")
    missing, _ = compare()
    return (exits or missing) and f"ingresses exited: {exits}; {len(missing)} scans are not named; {counts('b')}"


main(body)
