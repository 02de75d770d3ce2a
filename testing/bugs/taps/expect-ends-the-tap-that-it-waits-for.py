#!/usr/bin/env python3
"""A tap's ingress is paused until it is left behind. The operator runs `seine expect west`, so that it loses no more frames.
When the ingress is back, it exits with 1: "another ingress has taken over this source".
With `standby`, the tap is sealed while its standby is paused for a second. The standby exits, and all saved alerts wait for good.

control: no `seine expect`."""

import signal
import sys
import time

from lib.base import CONTROL, log, main, must, until
from lib.live import await_sources, cli, ingest, source, traffic, up
from lib.taps import tap


def body():
    has_standby = "standby" in sys.argv
    tap("east", "west", witness=False)
    up("--keepers", 1, *([] if has_standby else ["--tune", "leave_source_after_ms=6000"]))
    ingest("east", "east")
    away = ingest("first" if has_standby else "away", "west")
    await_sources("east", "west")
    traffic("east", "west")
    if has_standby:
        away = ingest("away", "west", flags=["--standby"])
    time.sleep(4)
    away.send_signal(signal.SIGSTOP)
    if has_standby:
        must(cli("seal", "west"))
    assert until(lambda: source("west")["standing"] != "open", 30, 0.2)
    if not CONTROL:
        must(cli("expect", "west"))
    time.sleep(1)
    away.send_signal(signal.SIGCONT)
    time.sleep(8)
    return away.poll() is not None and f"the expected ingress exits with {away.poll()}: {log('away')[-200:]!r}"


main(body)
