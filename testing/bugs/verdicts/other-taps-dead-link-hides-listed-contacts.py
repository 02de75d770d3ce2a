#!/usr/bin/env python3
"""A quiet tap's link goes down. On another tap, one host sends UDP to a listed address and one pings it, with no answer.
Their frames are accepted, and a try counts whether it is answered or not, so both must be named. A third host's later SYN
shows when their alerts are due. With `control`, the link stays up."""

import time

from lib import live
from lib.base import CONTROL, main, must, until
from lib.frames import frame, ping, udp
from lib.local import cli, follow, seen, source, up
from lib.rules import write
from lib.taps import tap

LISTED = "203.0.113.9"


def named():
    return {it["src_ip"] for _, it in seen}


def pass_seconds(seconds):
    end = (time.time() + seconds) * 1e9
    assert until(lambda: source("east")["promised_ns"] > end, 60, 0.2)


def body():
    up("--keepers", 1, workers=1)
    tap("east", "west", witness=False)
    must(cli("lists", "load", "threats", write("feed", LISTED + "\n")))
    live.ingest("east", "east"), live.ingest("west", "west")
    live.await_sources("east", "west")
    follow()
    for nth in range(200):
        ends = f"10.70.0.{nth + 1}", "10.9.0.1", 2000, 443
        back = ends[1], ends[0], 443, 2000
        talk = [frame(*ends, 2, 1), frame(*back, 18, 5, 2), frame(*ends, 24, 2, 6, b"x"), frame(*back, 24, 6, 3, b"y")]
        live.send("east", talk)
    if not CONTROL:
        live.link("west", "down")
        assert until(lambda: "interface_down" in live.problems(), 30, 0.2)
    pass_seconds(8)
    live.send("east", [udp("10.1.0.1", LISTED, 5555, 4444, b"x"), ping("10.1.0.2", LISTED, 8)])
    pass_seconds(7)
    live.send("east", [frame("10.1.0.3", LISTED, 5555, 80, 2)])
    assert until(lambda: "10.1.0.3" in named(), 30, 0.2)
    missing = {"10.1.0.1", "10.1.0.2"} - named()
    return missing and f"never named: {sorted(missing)}"


main(body)
