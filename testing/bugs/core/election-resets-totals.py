#!/usr/bin/env python3
"""Control elects a leader while the store's central group has none, and the status's totals fall to 0.
With `control`, the central group keeps its majority."""

import time

from lib.base import CONTROL, main
from lib.core import cli, sig, status, up


def totals():
    st = status()
    return "alerts" in st and {"alerts": st["alerts"], **{k: st["packets"][k] for k in ("accepted", "applied")}}


def body():
    up("--workers", 1, "--keepers", 5, "--replicas", 3)
    assert cli("ingest", "-r", "gen:rate=2k,seconds=2,attacks=light", "--wait").returncode == 0
    time.sleep(1)
    old, members = totals(), {g["name"]: set(g["members"]) for g in status()["groups"]}
    control, central = members["control"], members["central"]
    assert central != control
    paused = set() if CONTROL else set([*(central - control), *(central & control)][:2])
    sig("STOP", *paused | control)
    time.sleep(2)
    sig("CONT", *control - paused)
    for _ in range(30):
        time.sleep(0.1)
        if (new := totals()) and any(new[k] < old[k] for k in old):
            return f"the totals went from {old} to {new}"


main(body)
