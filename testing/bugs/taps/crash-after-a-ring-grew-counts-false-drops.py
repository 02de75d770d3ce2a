#!/usr/bin/env python3
"""An ingress on a packet socket is killed before it has spooled its small first ring, so the next adopts two rings that overlap.
With `gap` that one is then stopped for a while, and the gap's count must be exact."""

import re
import signal
import sys
import threading
import time
from pathlib import Path

from lib.base import main, must, sh, until
from lib.frames import udp
from lib.live import await_sources, gaps, ingest, send, source, up
from lib.taps import sent, tap

GAP = "gap" in sys.argv
quiet = threading.Event()


def wire() -> None:
    while not quiet.wait(0.002):
        send("east", [udp("10.99.0.1", "10.9.0.1", 40000, 7, b"%d" % sent["east"])])


def ring_sizes(pid: int) -> list[int]:
    found = re.findall(r"^(\w+)-(\w+) .*socket:", Path(f"/proc/{pid}/maps").read_text(), re.MULTILINE)
    return [int(end, 16) - int(start, 16) for start, end in found]


def body() -> str | bool:
    up("--keepers", 1, "--tune", "batch_ms=1000")
    tap("east", witness=False)
    must(sh("ip", "address", "add", "192.0.2.1/32", "dev", "east"))
    first = ingest("first", "east")
    await_sources("east")
    sender = threading.Thread(target=wire, daemon=True)
    sender.start()
    time.sleep(1)
    first.send_signal(signal.SIGSTOP)
    second = ingest("second", "east", ring="128MiB")
    assert until(lambda: 128 << 20 in ring_sizes(second.pid), 30, 0.005), "its ring has not grown"
    time.sleep(0.3)
    for process in (second, first):
        process.kill()
        process.wait()
    third = ingest("third", "east")
    await_sources("east")
    time.sleep(4)
    if GAP:
        third.terminate()
        third.wait()
        time.sleep(0.5)
        ingest("fourth", "east")
        await_sources("east")
    quiet.set()
    sender.join()
    until(lambda: (it := source("east"))["accepted"] + it["missed"] >= sent["east"], 10, 0.2)
    east = source("east")
    is_wrong = east["kernel_drops"] > 0 or east["accepted"] + (east["missed"] if GAP else 0) != sent["east"]
    return is_wrong and f"{east['accepted']} of {sent['east']} are accepted: {gaps(east)}"


main(body)
