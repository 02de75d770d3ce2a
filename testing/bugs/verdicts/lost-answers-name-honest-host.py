#!/usr/bin/env python3
"""West has carried whole conversations, so its losses put no other tap's tries in doubt. While its ingress is down, it misses
the answers to a monitor's pings on east, and the monitor is named. With `silent`, west carries only answers, and its mirror
stops while the link stays up. With `control`, west sees the answers."""

import sys
import time

from lib.base import CONTROL, main
from lib.frames import frame, ping
from lib.live import await_sources, ingest, send, up
from lib.local import cli, key, parse
from lib.taps import tap


def body():
    up()
    tap("east", "west")
    ingest("east", "east")
    west = ingest("west", "west")
    await_sources("east", "west")
    is_silent = "silent" in sys.argv
    pairs = [(f"10.2.0.{c}", f"10.201.0.{s}") for c in range(1, 6) for s in range(1, 31)]
    send("east" if is_silent else "west", [frame(c, s, 41000, 22, 2) for c, s in pairs])
    send("west", [frame(s, c, 22, 41000, 18, 5, 2) for c, s in pairs])
    time.sleep(1.5)
    if not CONTROL and not is_silent:
        west.kill()
        west.wait()
    monitor, hosts = "10.3.0.1", [f"10.202.{i}.9" for i in range(200)]
    send("east", [ping(monitor, host, 8) for host in hosts])
    if not is_silent:
        send("west", [ping(host, monitor, 0) for host in hosts])
    if west.poll() is not None:
        ingest("west", "west")
    await_sources("east", "west")
    time.sleep(2.5)
    named = [key(a) for a in parse(cli("alerts", "--subject", monitor).stdout)]
    return named and f"every ping was answered, but the log has {named}"


main(body)
