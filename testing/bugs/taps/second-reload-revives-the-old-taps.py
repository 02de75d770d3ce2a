#!/usr/bin/env python3
"""An ingress reads a tap and a slow file. The mirror moves to another card, so the operator changes the config and reloads. The successor
takes the tap, and the old process goes on with its file. Later the operator reloads the successor, by the id that was printed. That one
hands over and exits with 0, which the first process takes for a crash: it captures the OLD interface again and relieves the healthy
writer. The mirror is then read by nobody, under a green status. With `control` there is no second reload."""

import os
import re
import signal
import struct
import time

from lib.base import CONTROL, D, S, T, log, main, spawn, stop
from lib.live import at, await_sources, delays, problems, scan, source, traffic, up
from lib.local import follow, status
from lib.taps import sent, tap


def body():
    def configure(card):
        open(T + "/seine.toml", "w").write(
            f'[ingest]\nring = "96MiB"\ninterface = ["east={card}"]\nread = ["extra={T}/pipe"]\n'
        )

    up()
    tap("card1", "card2", witness=False)
    follow()
    os.mkfifo(T + "/pipe")
    pipe = os.open(T + "/pipe", os.O_RDWR)
    os.write(pipe, struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
    for f in scan("10.77.0.1", 5):
        os.write(pipe, struct.pack("<IIII", int(time.time()), 0, len(f), len(f)) + f)
    configure("card1")
    old = spawn("ingest", S, "ingest", "--dir", D, "--config", T + "/seine.toml")
    try:
        await_sources("east")
    finally:
        print(log("ingest"))
    copies = {"card2": ["card1"]}
    traffic("card2", copies=copies)
    configure("card2")
    old.send_signal(signal.SIGHUP)
    at(8)
    copies.clear()
    successor = int(re.search(r"The successor (\d+) is capturing", log("ingest"))[1])
    at(9)
    CONTROL or os.kill(successor, signal.SIGHUP)
    at(28)
    stop.set()
    at(31)
    east, named = source("east"), sum(t > 20 for t, _ in delays())
    print(
        log("ingest"),
        sent["card2"],
        {k: east[k] for k in ("accepted", "refused", "missed", "blind_spans")},
        problems(),
        status()["keeping_up"],
    )
    return (
        named < 10
        and f"{named} of the last 15 scanners are named; {east['accepted']} of {sent['card2']} frames accepted"
    )


main(body)
