#!/usr/bin/env python3
"""A `keepers wait` that began before a restore never returns, and tells the operator to move all of the restored keepers' data away.
With `control` the keepers only restart."""

import shutil
import signal
import time

from lib.base import CONTROL, D, P, T, must, say, spawn
from lib.operator import S, cli, end, init, keeper, main, ready, sh, tail, until, worker

K = ["k1", "k2", "k3"]


def body():
    init(3, "--journals", 1, "--partitions", 1)
    [keeper(k) for k in K]
    worker("w1")
    ready()
    end(*K, sig=signal.SIGTERM)
    must(sh("cp", "-a", T + "/data", T + "/copy"))
    [keeper(k) for k in K]
    must(cli("keepers", "wait"))
    end("k3")
    time.sleep(2)
    spawn("wait", S, "keepers", "wait", "--dir", D)
    time.sleep(2)
    end("k1", "k2")
    for k in [] if CONTROL else K:
        shutil.rmtree(f"{T}/data/{k}")
        must(sh("cp", "-a", f"{T}/copy/{k}", f"{T}/data/{k}"))
    [keeper(k) for k in K]
    must(cli("keepers", "wait"))
    has_returned = until(lambda: P["wait"].poll() is not None, 15)
    say(tail("wait", 5))
    return not has_returned and "the earlier `keepers wait` still waits, 15 s after a new one has returned"


main(body)
