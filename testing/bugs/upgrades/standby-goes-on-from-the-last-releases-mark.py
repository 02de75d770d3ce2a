#!/usr/bin/env python3
"""docs/upgrading.md: an upgrade under load loses no frame of a tap that has a standby, and counts none twice.

The last release's ingress and its standby capture two mirrors of 10,000 frames a second. The second is 0.4 s late, and swaps
neighbours. Both are reloaded, and the cluster is upgraded. With `killed` only the standby is reloaded, and the other is killed
at the upgrade, so the new build goes on from the last release's mark on another mirror. With `control` nothing is upgraded."""

import collections
import os
import signal
import struct
import sys
import threading
import time

from lib import operator
from lib.base import CONTROL, T, log, must, say, stop, until
from lib.frames import udp
from lib.live import await_sources, gaps, ingest, send, source
from lib.local import status
from lib.operator import NEW, cli, install
from lib.taps import sent, tap

OLD, KILLED = os.environ["SEINE_FORMAT_7"], "killed" in sys.argv
LATE_TICKS = 40
enough = threading.Event()


def mirror():
    on_the_way, tick, began = collections.deque([[]] * LATE_TICKS), 0, time.time()
    while on_the_way and not stop.wait(max(0, began + tick / 100 - time.time())):
        if not enough.is_set():
            frames = [udp("10.99.0.1", "10.9.0.1", 40000, 7, struct.pack(">II", tick, nth)) for nth in range(100)]
            send("east", frames)
            on_the_way.append([frames[nth ^ 1] for nth in range(len(frames))])
        send("copy", on_the_way.popleft())
        tick += 1


def body():
    operator.up()
    tap("east", "copy", witness=False)
    ingresses = {"writer": ingest("writer", "east", flags=["--spool-dir", T + "/east"])}
    await_sources("east")
    ingresses["standby"] = ingest("standby", "east=copy", flags=["--spool-dir", T + "/copy", "--standby"])
    assert until(lambda: source("east")["standbys"], 30, 0.2)
    (sender := threading.Thread(target=mirror)).start()
    time.sleep(5)
    if not CONTROL:
        install(NEW)
        for name in ["standby"] if KILLED else ingresses:
            ingresses[name].send_signal(signal.SIGHUP)
            assert until(lambda name=name: "is capturing" in log(name), 30, 0.1), log(name)
        time.sleep(3)
        operator.show(must(cli("upgrade")))
        if KILLED:
            ingresses["writer"].kill()
    time.sleep(5)
    enough.set(), sender.join()
    ended = time.time()
    assert until(lambda: status().get("saved_ns", 0) > (ended + 1) * 1e9, 60, 0.2), operator.verdict()
    east = source("east")
    say(f"{east['accepted']} of {sent['east']} frames were accepted; gaps: {gaps(east)}")
    return (east["accepted"], gaps(east)) != (sent["east"], []) and "frames are lost, doubled or in doubt"


operator.main(body, OLD)
