#!/usr/bin/env python3
"""One frame in ten is a tunnel that is not opened, and "smaller shares raise no warning". After 70,000 frames the tap turns quiet, at 50 frames a second.
One sample then stands for 1,021 frames, so the status says that most of the frames are not decoded, and calls the cluster failing.
The tunnel's frames include the 1,021st ones, as one sample in ten does by chance. With `control` the tap stays busy, and they fall evenly."""

import struct
import time

from lib.base import CONTROL, main
from lib.frames import udp
from lib.live import await_sources, ingest, problems, scan, send, source, up
from lib.local import cli
from lib.taps import tap


def body():
    def frames(first, count):
        wrapped = udp("10.1.1.1", "10.9.0.1", 40000, 7000, b"\x08" + bytes(7) + scan("10.7.7.7", 1)[0])
        plain = lambda n: udp("10.1.1.1", "10.9.0.1", 40000, 7, struct.pack(">I", n))  # noqa: E731
        return [wrapped if n % 10 == phase else plain(n) for n in range(first, first + count)]

    # The frame that is sampled first in the quiet time, once the busy time is over 30 s ago.
    judged = 0
    while judged < 70_000:
        judged += min(1 + judged // 64, 1021)
    sampled = judged + 2 * 1021 - 1
    phase, sent = sampled % 10, sampled - 1650
    up()
    tap("east", witness=False)
    ingest("ingest", "east")
    await_sources("east")
    for first in range(0, sent, 1000):
        send("east", frames(first, min(1000, sent - first)))
        time.sleep(0.03)
    began, step = time.time(), 500 if CONTROL else 50
    for second in range(40):
        send("east", frames(sent, step))
        sent += step
        time.sleep(max(0, began + second + 1 - time.time()))
        if "frames_undecoded" in problems():
            print(cli("status").stdout[:500])
            return "frames_undecoded shows for a tap of which a tenth is a tunnel"
    assert source("east")["accepted"] == sent


main(body)
