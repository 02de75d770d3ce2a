#!/usr/bin/env python3
"""Three keepers. A fourth joins, and a firewall closes its port once the first copy to it has begun (it can still dial out). A healthy fifth joins. The status must
name k4. The move must go to k5. With `control` the port is closed from the start, the case that was mended."""

import os
import time

from lib.base import CONTROL, main, say
from lib.record import keeper, must, port, sh, status, until, up
from lib.small import verdict


def join(k):
    must("grant", "keeper", k, "--out", f"c/access/{k}")
    keeper(k, f"--address 127.0.0.1:{port(k)}")
    until(lambda: any(x["name"] == k and x["up"] for x in status()["keepers"]), 20, k)


def moving_to_k4():
    return [g["name"] for g in status()["groups"] if g["rebuilding"] and "k4" in g["members"]]


def body():
    up(3, workers=1, rules=None)
    must("ingest", "-r", "gen:rate=20k,seconds=10", "--wait")
    sh(
        f"nft add rule inet cut out tcp dport {port('k4')} quota over {1 if CONTROL else int(os.environ.get('Q', 200000))} bytes drop"
    )
    join("k4")
    until(moving_to_k4, 10, "a move")
    time.sleep(2)
    join("k5")
    stuck = set(moving_to_k4())
    until(lambda: not stuck & set(moving_to_k4()), int(os.environ.get("WAIT", 25)))
    stuck &= set(moving_to_k4())
    s = status()
    say(
        verdict(),
        s["problems"],
        {k["name"]: k["replicas"] for k in s["keepers"]},
        [g for g in s["groups"] if "k4" in g["members"]],
    )
    return stuck and f"the move of {stuck} never ends, though k5 is up; problems: {s['problems']}"


main(body)
