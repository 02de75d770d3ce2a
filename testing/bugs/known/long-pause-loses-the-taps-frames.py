#!/usr/bin/env python3
"""One of two taps is paused for 45 s, and its ring holds every frame. They are refused as `late`, and the reference's alerts are missing.
With `control`, the pause lasts 8 s."""

import signal
import sys
import time

from lib.base import main
from lib.known import at, finish, ingest, scan, traffic, up
from lib.local import wait_for_taps
from lib.taps import send, tap


def body():
    pause = 8 if "control" in sys.argv else 45
    up("--memory", "512MiB")
    tap("east", "west")
    ingest("east", "east")
    west = ingest("west", "west")
    time.sleep(2)
    wait_for_taps("east", "west")
    traffic("west", "west", more=lambda i: send("east", scan(f"10.3.{i % 250}.{1 + i // 250}")))
    at(6)
    west.send_signal(signal.SIGSTOP)
    at(6 + pause)
    west.send_signal(signal.SIGCONT)
    at(14 + pause)
    missing, extra, _ = finish()
    return (missing or extra) and f"{len(missing)} missing, {len(extra)} extra"


main(body)
