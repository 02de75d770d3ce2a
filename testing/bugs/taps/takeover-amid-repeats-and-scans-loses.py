#!/usr/bin/env python3
"""A standby's copy of the mirror is 0.3 s late, and each of its frames a little later or sooner. The wire repeats one frame three times
a millisecond, with scans in between. The writer is killed and started again three times. No frame and no scan may be lost.
With `control`, no frame repeats."""

import queue
import threading
import time

from lib.base import CONTROL, T, main, stop
from lib.frames import frame, scan
from lib.live import await_sources, finish, gaps, ingest, send, source, up
from lib.taps import tap

DELAY = 0.3
late = queue.Queue()


def wire():
    turn = 0
    while not stop.wait(0.001):
        turn += 1
        frames = [frame("10.9.9.9", "10.9.9.8", 5000, 5001, 16, 3 * turn + i if CONTROL else 1, 1) for i in range(3)]
        if turn % 50 == 0:
            frames = scan(f"10.1.{turn // 50 % 250}.{1 + turn // 12500}")
        send("east", frames)
        late.put((time.time() + DELAY, frames))


def copy():
    while True:
        due, frames = late.get()
        time.sleep(max(0, due - time.time()))
        send("copy", frames)


def body():
    up()
    tap("east")
    tap("copy", witness=False)
    writer = ingest("writer", "east")
    await_sources("east")
    ingest("standby", "east=copy", flags=["--standby", "--spool-dir", T + "/standby"])
    time.sleep(2)
    for play in (wire, copy):
        threading.Thread(target=play, daemon=True).start()
    for _ in range(3):
        time.sleep(4)
        writer.kill()
        time.sleep(4)
        writer = ingest("writer", "east")
    time.sleep(4)
    missing, extra, count = finish()
    east = count["east"]
    is_whole = east["accepted"] == east["sent"] and not (missing or extra)
    return not is_whole and f"{len(missing)} alerts are missing: {east}, {gaps(source('east'))}"


main(body)
