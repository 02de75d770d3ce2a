#!/usr/bin/env python3
"""With one replica and two keepers, moving the keeper that holds control stops all alerts for good.

It is stopped and started with its data and a new --address, as docs/operations.md says, and every cluster.json gets the new address. It leads control
alone, so it tells nobody. The other keeper and the worker node keep asking at the old address. With `control` the other keeper is moved."""

import glob
import json
import signal

from lib.base import CONTROL, D, must, say
from lib.operator import ADDRESS, cli, end, init, keeper, main, ready, scans_file, status, verdict, worker


def body():
    init(2, "--replicas", 1)
    keeper("k1")
    keeper("k2")
    worker("w1")
    ready()
    must(cli("ingest", "-r", "tap=" + scans_file("a", 1, 10, 1.7e9), "--wait"))
    holder = next(group["leader"] for group in status()["groups"] if group["name"] == "control")
    moved = next(k for k in ("k1", "k2") if (k == holder) != CONTROL)
    end(moved, sig=signal.SIGTERM)
    ADDRESS[moved] = "127.0.0.9:7400"
    for path in [D + "/cluster.json", *glob.glob(D + "/access/*/cluster.json")]:
        addresses = {**json.load(open(path)), "seeds": [ADDRESS["k1"], ADDRESS["k2"]]}
        with open(path, "w") as file:
            json.dump(addresses, file)
    keeper(moved)
    r = cli("ingest", "-r", "tap=" + scans_file("b", 2, 10, 1.7e9 + 100), "--wait", t=30)
    say(verdict())
    return r.returncode and "no alert is saved within 30 s of the move"


main(body)
