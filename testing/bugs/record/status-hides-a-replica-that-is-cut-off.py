#!/usr/bin/env python3
"""The link between control's leader and one other keeper is cut for 30 s. That keeper's replicas fall behind, and the cluster survives no further fault.
Whatever costs redundancy must be a named problem. With `control`, the keeper is cut from both others."""

import time

from lib.base import CONTROL, main, say
from lib.record import cli, cut, ingest, keepers, leader, links, status, tap, until, up
from lib.small import scanners, source


def body():
    up(rules=None)
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    scanners("east", 1)
    time.sleep(4)
    lead = leader("control")
    far = next(k for k in keepers[::-1] if k != lead)
    cut(links(far, keepers if CONTROL else [lead]))
    time.sleep(30)
    hidden = 0
    for _ in range(5):
        s = status()
        behind = [g["name"] for g in s["groups"] if len(g["caught_up"]) < len(g["members"])]
        hidden += bool(behind) and not s["problems"]
        time.sleep(1)
    say(
        f"{len(behind)} of {len(s['groups'])} groups lack a replica; problems: {s['problems']}; status says: {cli('status').stdout.splitlines()[0]}"
    )
    return hidden == 5 and f"no problem is named, though {behind} have had no spare replica for 30 s"


main(body)
