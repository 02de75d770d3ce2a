#!/usr/bin/env python3
"""A standby captures another copy of a mirror whose frames are all equal. When the writer is killed, the standby cannot find
its place, and gives up frames that it holds. With `omitted`, one frame differs, and the standby's copy lacks 100 of those after
it. It then passes over 100 others, and lists no gap. With `control`, one frame differs and the copies are alike."""

import sys
import time

from lib.base import CONTROL, main
from lib.frames import udp
from lib.live import await_sources, gaps, ingest, send, source, up
from lib.taps import sent, tap


def body():
    up()
    tap("east", "copy", witness=False)
    writer = ingest("writer", "east")
    await_sources("east")
    ingest("standby", "east=copy", flags=["--standby"])
    is_omitted, began = "omitted" in sys.argv, time.time()
    for step in range(1000):
        time.sleep(max(0, began + step / 100 - time.time()))
        frames = [udp("10.99.0.1", "10.9.0.1", 40000, 7)] * 5
        if step == 500 and (CONTROL or is_omitted):
            frames.append(udp("10.99.0.1", "10.9.0.1", 40000, 7, b"once"))
        send("east", frames)
        if not (is_omitted and 510 <= step < 530):
            send("copy", frames)
        if step == 650:
            writer.kill()
    await_sources("east")
    lost, listed = sent["east"] - source("east")["accepted"], gaps(source("east"))
    print(f"{lost} frames were not accepted; gaps: {listed}")
    return lost and not (is_omitted and listed) and f"{lost} of {sent['east']} frames are lost"


main(body)
