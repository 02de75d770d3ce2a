#!/usr/bin/env python3
"""The three first keepers are replaced one at a time, by the steps of docs/operations.md, and every cluster.json gets the new seeds.
`seine forward` must then go on through a rotation of its file, and the API must answer at every keeper and at `seine console`.
With `control`, one of the first keepers stays."""

import glob
import json
import os
import threading
import time

from lib.base import CONTROL, main, say
from lib.record import (
    R,
    alerts,
    follow,
    get,
    ingest,
    keeper,
    keepers,
    must,
    port,
    procs,
    run,
    sig,
    status,
    tap,
    until,
    up,
)
from lib.small import scanners, source, verdict


def body():
    up(rules=None)
    tap("east")
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    run("forward", "forward --dir c/access/reader --to eve.json")
    run("console", "console --dir c/access/reader --http 127.0.0.1:7509")
    stop = threading.Event()
    scanners("east", 1, stop=stop)
    time.sleep(2)
    for old, new in [("k1", "k4"), ("k2", "k5"), ("k3", "k6")][: 2 if CONTROL else 3]:
        must("grant", "keeper", new, "--out", f"c/access/{new}")
        keeper(new, f"--address 127.0.0.1:{port(new)}")
        until(lambda new=new: any(k["name"] == new for k in status().get("keepers", [])), 30, "join")
        must("keepers", "remove", old)
        sig("TERM", old)
        keepers.remove(old)
        for path in glob.glob("c/**/cluster.json", recursive=True):
            json.dump(
                {**json.load(open(path)), "seeds": [f"127.0.0.1:{port(k)}" for k in keepers]}, open(path + "~", "w")
            )
            os.rename(path + "~", path)
        must("keepers", "wait")
        say("replaced", old, "by", new)
    time.sleep(2)
    os.rename("eve.json", "eve.json.1")
    time.sleep(20)
    stop.set()
    time.sleep(4)
    saved = alerts()
    lines = sum(len(open(f).readlines()) for f in glob.glob("eve.json*"))
    api = {
        k: [get(k, p)[0] for p in ("/api/alerts", "/api/status")]
        + ["seine_cluster_reachable 1" in get(k, "/metrics")[2]]
        for k in keepers + ["k9"]
    }
    api["console"] = api.pop("k9")
    say(
        f"log {len(saved)}, follower {len(R['seen'])}, forwarded {lines}; /api/alerts, /api/status, metrics: {api}; status: {verdict()}"
    )
    say("forwarder:", procs["forward"].poll(), open("forward.log").read().splitlines()[-1][:300])
    return "; ".join(
        [f"the forwarded files lack {len(saved) - lines} alerts"] * (lines != len(saved))
        + [f"{k} answers {v}" for k, v in api.items() if v != [200, 200, True]]
    )


main(body)
