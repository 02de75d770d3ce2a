#!/usr/bin/env python3
"""A new keeper that takes a dead keeper's address never catches up in some groups, so `seine keepers remove` never returns.

Under a live tap, a keeper's machine dies, and its replacement has a new name and the same address, as when a machine is rebuilt.
`keepers remove` must return, and the cluster must then survive the loss of one more keeper. It tries up to three replacements in turn.
With `control` each replacement has an address of its own."""

import glob
import json
import time

from lib.base import CONTROL, D, must, say
from lib.local import wait_for_taps
from lib.operator import (
    ADDRESS,
    S,
    cli,
    end,
    ingest,
    init,
    keeper,
    main,
    ready,
    sh,
    show,
    status,
    traffic,
    verdict,
    worker,
)
from lib.taps import tap


def body():
    init()
    [keeper(k) for k in ("k1", "k2", "k3")]
    worker("w1")
    ready()
    tap("east")
    ingest("in", d=D + "/access/ingress")
    wait_for_taps("east")
    traffic()
    time.sleep(3)
    running = ["k1", "k2", "k3"]
    for old, new in (("k3", "k4"), ("k2", "k5"), ("k1", "k6")):
        end(old)
        running = [k for k in running if k != old] + [new]
        if not CONTROL:
            ADDRESS[new] = ADDRESS[old]
        must(sh(S, "grant", "--dir", D, "keeper", new, "--out", f"{D}/access/{new}"))
        keeper(new)
        time.sleep(3)
        removed = show(cli("keepers", "remove", old, t=70))
        if removed.returncode:
            stuck = {g["name"]: g["caught_up"] for g in status()["groups"] if g["rebuilding"]}
            say("caught up:", stuck, verdict())
            end(running[0])
            time.sleep(15)
            say(f"after {running[0]} is lost too:", verdict())
            return f"{new} at the address of {old} has not caught up in {list(stuck)} after 70 s"
        for path in [D + "/cluster.json", *glob.glob(D + "/access/*/cluster.json")]:
            seeds = {**json.load(open(path)), "seeds": [ADDRESS[k] for k in running]}
            json.dump(seeds, open(path, "w"))


main(body)
