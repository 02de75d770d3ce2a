#!/usr/bin/env python3
"""The keepers first start a day after `seine init`, and no command follows. They must become ready.
With `scrape` only one starts, and its own metrics must come in a scrape of 2 s. With `control` all start at once."""

import os
import struct
import sys

from lib.base import CONTROL, LIB, D, T, must, sh, until
from lib.operator import ADDRESS, S, keeper, main

FOUNDERS, HTTP = ["k1", "k2", "k3"], "127.0.0.1:7480"


def get(path):
    return sh("curl", "-sf", "-m", 2, "--noproxy", "*", f"http://{HTTP}{path}").stdout


def body():
    must(sh("gcc", "-O2", "-shared", "-fPIC", "-o", T + "/skew.so", LIB + "/skew.c", "-lpthread"))
    open(T + "/skew", "wb").write(struct.pack("<q", 0 if CONTROL else -86400 * 10**9))
    yesterday = {**os.environ, "LD_PRELOAD": T + "/skew.so", "SKEW_FILE": T + "/skew"}
    must(sh(S, "init", "--dir", D, "--shards", 16, *[f"--keeper={k}={ADDRESS[k]}" for k in FOUNDERS], env=yesterday))
    keeper("k1", "--http", HTTP)
    assert until(lambda: get("/healthz"))
    if "scrape" in sys.argv and not CONTROL:
        return "seine_node_credential_expiry" not in get("/metrics") and "a scrape waits for a leader"
    [keeper(k) for k in FOUNDERS[1:]]
    return not until(lambda: get("/readyz"), 30) and "the keepers found no cluster"


main(body)
