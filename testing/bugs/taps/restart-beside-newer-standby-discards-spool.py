#!/usr/bin/env python3
"""The tap east is paused, so all alerts wait. The healthy tap west spends its credit and spools. A standby of west starts with another
folder, as on another machine. West's ingress is then restarted with its own folder. It says that the next ingress will send its spool,
but the standby is let past those frames at once, and the next ingress discards them. A small credit only shortens the run.
  reload  It gets SIGHUP instead.
With `control` there is no standby."""

import signal
import sys
import time

from lib.base import CONTROL, T, log, main
from lib.live import at, await_sources, finish, flood, ingest, traffic, up
from lib.taps import tap


def body():
    up("--tune", "live_credit_bytes=1048576")
    tap("east", "west")
    east, west = ingest("east", "east"), ingest("west", "west")
    await_sources("east", "west")
    traffic("east", "west")
    at(1)
    east.send_signal(signal.SIGSTOP)
    flood("west", 60_000, 3.5)()
    at(8)
    if not CONTROL:
        ingest("standby", "west", flags=["--standby", "--spool-dir", T + "/other"])
    at(10)
    if "reload" in sys.argv:
        west.send_signal(signal.SIGHUP)
    else:
        west.terminate()
        west.wait()
        time.sleep(1)  # the unit's RestartSec
        ingest("next", "west")
    at(18)
    east.send_signal(signal.SIGCONT)
    await_sources("east", "west")
    print("the old ingress:", west.poll(), log("west")[-250:])
    missing, extra, count = finish(settle=3)
    lost = count["west"]["sent"] - count["west"]["accepted"]
    return lost > 2_000 and f"west lost {lost} frames, and {len(missing)} alerts are missing"


main(body)
