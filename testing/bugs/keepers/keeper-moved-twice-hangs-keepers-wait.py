#!/usr/bin/env python3
"""A keeper moves in an outage, and again within 10 s. Its peers keep to the address in between, and `keepers wait` never returns.

With `control` the second move comes 12 s later."""

import time

from lib.base import CONTROL, D, P, must, say, spawn
from lib.operator import ADDRESS, S, cli, end, init, keeper, main, ready, status, tail, until, verdict, worker

K = ["k1", "k2", "k3"]


def body():
    init()
    [keeper(k) for k in K]
    worker("w1")
    ready()
    end(*K)
    ADDRESS["k3"] = "127.0.0.3:7401"
    [keeper(k) for k in K]
    must(cli("keepers", "wait"))
    time.sleep(12 if CONTROL else 0)
    end("k3")
    ADDRESS["k3"] = "127.0.0.3:7402"
    keeper("k3")
    assert until(lambda: any(k["address"] == ADDRESS["k3"] for k in status().get("keepers", [])))
    say("control lists the new address;", verdict())
    spawn("wait", S, "keepers", "wait", "--dir", D)
    until(lambda: P["wait"].poll() is not None, 20)
    say(
        "first wait:",
        P["wait"].poll(),
        tail("wait"),
        "| a new wait:",
        cli("keepers", "wait", t=5).returncode,
        verdict(),
    )
    return P["wait"].poll() is None and "`keepers wait` still waits, though a new one returns at once"


main(body)
