#!/usr/bin/env python3
"""Late frames of a file are to be named as `source_late` for 30 s, but the problem goes when control's leader is killed.
With `control`, a follower is killed."""

import time

from lib.base import CONTROL, main
from lib.core import cli, leader, sig, status, up
from lib.local import N


def is_named():
    return "source_late" in [p["kind"] for p in status()["named_problems"]]


def body():
    up("--workers", 1)
    cli("ingest", "-r", "new=gen:rate=100,seconds=1,taps=1,attacks=none,start=1790000000", "--wait")
    cli("ingest", "-r", "old=gen:rate=100,seconds=1,taps=1,attacks=none,start=1700000000")
    refused_at = time.time()
    time.sleep(1)
    assert is_named()
    lead = leader("control")
    sig("KILL", next(k for k in N if "keeper" in k and k != lead) if CONTROL else lead)
    time.sleep(2)
    is_gone, age = not is_named(), time.time() - refused_at
    assert age < 25
    return is_gone and f"`source_late` is gone {age:.0f} s after the refusals"


main(body)
