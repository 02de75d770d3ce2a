#!/usr/bin/env python3
"""`history.stored_ns` in the status says up to when all records are stored, and scripts wait for it.

A live tap has one connection, and searches find it. With `control` it has many each second."""

import time

from lib import history_rig as rig
from lib import operator
from lib.base import CONTROL, say
from lib.local import status, wait_for_taps
from lib.taps import send, tap


def body():
    operator.up("--history", "1d", "--tune", "archive_after_ms=3000", "--shards", 16)
    tap("east", witness=False)
    operator.ingest("ingest"), wait_for_taps("east")
    for n in range(125):
        clients = [f"10.{n}.{i}.1" for i in range(40)] if CONTROL else ["10.1.0.1"] * (n == 0)
        send("east", [f for it in clients for _, f in rig.visit(0, it, "192.0.2.7")])
        time.sleep(0.2)
    st, answer = status(), rig.flows()
    assert answer.records
    say(st["history"], answer.text)
    behind = (st["saved_ns"] - st["history"]["stored_ns"]) / 1e9
    return behind > 20 and f"stored_ns is {behind:.0f} s behind"


operator.main(body)
