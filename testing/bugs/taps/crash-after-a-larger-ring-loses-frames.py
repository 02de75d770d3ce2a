#!/usr/bin/env python3
"""A packet socket starts with a small ring, and a larger one soon replaces it. Each of four ingresses is killed a moment after
that, while frames of its first ring are not yet spooled. Every frame must be accepted once. With `control` they are killed 2 s later."""

import time

from lib.base import CONTROL, holders, main, must, sh, until
from lib.live import flood, ingest, up
from lib.local import status
from lib.taps import counts, tap

# How long after its larger ring has a holder each one is killed.
LIVES = {"a": 0.1, "b": 0.15, "c": 0.2, "d": 0.3}


def body():
    up("--keepers", 1)
    tap(*LIVES, witness=False)
    for nth, (name, life) in enumerate(LIVES.items()):
        must(sh("ip", "address", "add", f"192.0.2.{nth + 1}/32", "dev", name))
        flood(name, 1, 0)()
        earlier = set(holders())
        first = ingest(name, name, ring="256MiB")
        done = flood(name, 1_000, 4, number=nth)
        until(lambda: len(set(holders()) - earlier) > 1, 3, 0.005)  # noqa: B023
        time.sleep(life + 2 * CONTROL)
        first.kill()
        first.wait()
        ingest(name + "-again", name, ring="256MiB")
        done()
    ended = time.time()
    assert until(lambda: status().get("saved_ns", 0) > (ended + 1) * 1e9, 60, 0.2)
    return {name: it for name, it in counts(status(), LIVES).items() if it["accepted"] != it["sent"]}


main(body)
