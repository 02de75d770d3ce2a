#!/usr/bin/env python3
"""One process reads the taps east and west. What ends one of them ends the other too, and the status then lists no problem.
  paused (default)  Only east has a standby. The process is paused for 4 s, which must lose nothing. The standby takes east, so the
                    process exits, and west, which nobody has taken, is left with no capture.
  sealed            The link of west is down for good, and the operator seals west, as the manual says. East stops as well.
As under the shipped unit, the process is started again 1 s after it exits. With `control` each tap has a process of its own."""

import signal
import sys
import threading
import time

from lib.base import CONTROL, log, main, stop
from lib.live import at, await_sources, finish, ingest, link, scans, traffic, up
from lib.local import cli
from lib.taps import tap


def body():
    is_sealed = "sealed" in sys.argv
    other = "east" if is_sealed else "west"
    groups = [["east"], ["west"]] if CONTROL else [["east", "west"]]
    up()
    tap("east", "west")
    running = [ingest("ingest", *taps) for taps in groups]
    await_sources("east", "west")
    if not is_sealed:
        ingest("standby", "east", flags=["--standby"])
        time.sleep(6)

    def supervise(k):
        while running[k].wait() != 2 and not stop.wait(1):
            running[k] = ingest("ingest", *groups[k])

    for k in range(len(groups)):
        threading.Thread(target=supervise, args=[k], daemon=True).start()
    traffic("east", "west")
    at(3)
    if is_sealed:
        link("west", "down")
        at(5)
        assert cli("seal", "west").returncode == 0
    else:
        for s in signal.SIGSTOP, signal.SIGCONT:
            [p.send_signal(s) for p in running]
            at(7)
    at(18)
    print(log("ingest").strip())
    missing, extra, count = finish()
    lost = count[other]["sent"] - count[other]["accepted"]
    unnamed = [m for m in missing if scans.get(m[1].split()[0], [""])[0] == other]
    return [
        b
        for b in (lost and f"{other} lost {lost} frames", unnamed and f"{len(unnamed)} of its alerts are missing")
        if b
    ]


main(body)
