#!/usr/bin/env python3
"""Three keepers. A fourth joins whose port a firewall closes (it can dial out), and then a healthy fifth. The status must name what stops the rebuilding.
k3 dies for good, and `keepers remove k3` must return, since k5 can take everything. With `control` k4's port is open."""

import os
import time

from lib.base import CONTROL, main, say
from lib.record import cli, cut, keeper, keepers, must, port, sig, status, until, up
from lib.small import verdict


def join(k):
    must("grant", "keeper", k, "--out", f"c/access/{k}")
    keeper(k, f"--address 127.0.0.1:{port(k)}")
    until(lambda: any(x["name"] == k and x["up"] for x in status()["keepers"]), 20, k)


def body():
    up(3, workers=1, rules=None)
    must("ingest", "-r", "gen:rate=20k,seconds=10", "--wait")
    CONTROL or cut([(k, "k4") for k in keepers], "reject with tcp reset")
    join("k4")
    join("k5")
    CONTROL or cut([("k5", "k4")], "reject with tcp reset")
    time.sleep(10)
    s = status()
    say(
        verdict(), {k["name"]: k["replicas"] for k in s["keepers"]}, [g["name"] for g in s["groups"] if g["rebuilding"]]
    )
    sig("KILL", "k3")
    r = cli("keepers", "remove", "k3", t=int(os.environ.get("WAIT", 25)))
    s = status()
    say(
        "remove:",
        r.returncode,
        s["problems"],
        {g["name"]: g["members"] for g in s["groups"] if len(g["caught_up"]) < 3},
    )
    return r.returncode and "k3's replicas are never rebuilt, though k5 is up, and nothing names k4"


main(body)
