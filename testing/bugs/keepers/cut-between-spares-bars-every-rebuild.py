#!/usr/bin/env python3
"""Two new keepers cannot be called for their first seconds. Then the firewall is opened between them and the three old ones, but not between the two.
An old keeper that does not lead control dies. Either spare could take all its replicas, and neither ever does. With `control` the two can reach each other too."""

import time

from lib.base import CONTROL, main, say
from lib.record import cut, keeper, leader, links, must, port, sig, status, until, up

OLD, NEW = ["k1", "k2", "k3"], ["k4", "k5"]


def held():
    return {k["name"]: k["replicas"] for k in status()["keepers"]}


def body():
    up(3, workers=1, rules=None, flags="--tune replace_keeper_after_ms=5000")
    for k in NEW:
        must("grant", "keeper", k, "--out", f"c/access/{k}")
        keeper(k, f"--address 127.0.0.1:{port(k)}")
    cure = cut([(old, new) for old in OLD for new in NEW])
    CONTROL or cut(links("k4", ["k5"]))
    time.sleep(5)
    until(lambda: not any(held()[k] for k in NEW) and str(status()["problems"]).count("answer control") == 2, 20)
    say(held())
    cure()
    time.sleep(3)
    dead = next(k for k in OLD if k != leader("control"))
    sig("KILL", dead)
    until(lambda: not held()[dead], 30)
    say(held(), status()["problems"])
    return held()[dead] and f"30 s later the dead keeper still has {held()[dead]} replicas"


main(body)
