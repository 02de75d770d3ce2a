#!/usr/bin/env python3
"""A mirror port gets an address, so its ingress goes on with a packet socket. With `deleted` it is deleted and made anew instead.
The ingress is killed as soon as it has said so, while the old ring's last frames are not spooled. With `control` it is killed 2 s later."""

import sys
import threading
import time

from lib.base import CONTROL, log, main, must, sh, until
from lib.frames import udp
from lib.live import await_sources, gaps, ingest, send, source, up
from lib.taps import sent, tap

DELETED = "deleted" in sys.argv
quiet = threading.Event()


def wire():
    while not quiet.wait(0.005):
        send("east", [udp("10.99.0.1", "10.9.0.1", 40000, 7, b"%d" % sent["east"])])


def body():
    up("--keepers", 1, "--tune", "batch_ms=1000")
    tap("east", witness=False)
    first = ingest("first", "east")
    await_sources("east")
    sender = threading.Thread(target=wire, daemon=True)
    sender.start()
    time.sleep(2.2 - time.time() % 1)
    if DELETED:
        quiet.set()
        sender.join()
    must(sh("ip", "link", "del", "east") if DELETED else sh("ip", "address", "add", "192.0.2.1/32", "dev", "east"))
    assert until(lambda: ("is gone" if DELETED else "packet socket") in log("first"), 30, 0.005), "it has not noticed"
    time.sleep(2 if CONTROL else 0.1)
    first.kill()
    DELETED and tap("east", witness=False)
    ingest("second", "east")
    await_sources("east")
    quiet.set()
    sender.join()
    until(lambda: source("east")["accepted"] == sent["east"], 10, 0.2)
    east = source("east")
    return east["accepted"] != sent["east"] and f"{east['accepted']} of {sent['east']} are accepted: {gaps(east)}"


main(body)
