#!/usr/bin/env python3
"""docs/history.md: the history is personal data, and stays on "until an operator turns it off".

One of two taps is away, and a change of the rules waits for it, when `seine up --history off` succeeds. A subscriber then makes
30 connections on the other. The tap returns. With `control` no change waits."""

import signal
import time

from lib import base
from lib import history_rig as rig
from lib.base import CONTROL, D, say, spawn
from lib.local import wait_for_taps
from lib.taps import send, tap


def connect(net):
    for i in range(30):
        send("east", [f for _, f in rig.visit(0, f"10.{net}.0.{1 + i}", "192.0.2.7")])


def body():
    rig.up("--tune", "archive_after_ms=500", "--shards", 16)
    rig.archiver("a1")
    tap("east", "west", witness=False)
    taps = {n: spawn(n, base.S, "ingest", "--dir", D, "-i", f"{n}={n}", "--ring", "32MiB") for n in ("east", "west")}
    wait_for_taps("east", "west")
    connect(1)
    assert rig.stored(30, t=30)
    taps["west"].send_signal(signal.SIGSTOP)
    if not CONTROL:
        spawn("apply", base.S, "rules", "apply", "--dir", D, "--set", "address_scan.threshold=30")
    time.sleep(3)
    off = base.sh_or_124(base.S, "up", "--dir", D, "--history", "off", t=20)
    if off.returncode:
        return say("it does not claim to be done")
    say(off.stderr.strip(), rig.history())
    time.sleep(3)
    connect(2)
    time.sleep(3)
    taps["west"].send_signal(signal.SIGCONT)
    time.sleep(12)
    later = rig.flows("--host", "10.2.0.0/16", place=rig.A).records.total()
    return later and f"{later} flows that began 3 s after the history was off are stored"


base.main(body)
