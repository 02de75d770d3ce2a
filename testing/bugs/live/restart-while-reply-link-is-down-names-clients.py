#!/usr/bin/env python3
"""Requests pass east and answers west. West's link goes down, so all that its loss can explain is to be withheld. While it is down, west's
ingress is stopped with SIGTERM (`crash`: killed) and started again. The new one has sampled no conversation, so it does not know that the tap is
one-way, and the gap has no frames. Nothing is withheld for either, and honest clients, which finish every handshake, are named as scanners.
With `control` the ingress runs on."""

import sys
import threading
import time

from lib.base import CONTROL, main, stop
from lib.frames import frame
from lib.live import at, await_sources, gaps, ingest, link, send, source, traffic, up
from lib.local import cli, parse, status
from lib.taps import tap


def clients():
    for i in range(250):
        client, servers = f"10.50.{i}.1", [f"10.202.{j}.9" for j in range(40)]
        send("east", [frame(client, to, 41000, 443, 2) for to in servers])
        send("west", [frame(to, client, 443, 41000, 18, 5, 2) for to in servers])
        send("east", [frame(client, to, 41000, 443, 16, 2, 6) for to in servers])
        if stop.wait(0.25):
            return


def body():
    up()
    tap("east", "west", witness=False)
    ingest("east", "east")
    west = ingest("west", "west")
    await_sources("east", "west")
    traffic()
    threading.Thread(target=clients, daemon=True).start()
    at(6)
    link("west", "down")
    at(8)
    if "crash" in sys.argv and not CONTROL:
        west.kill()
        at(14)
    elif not CONTROL:
        west.terminate()
        west.wait(20)
    CONTROL or ingest("again", "west")
    at(17)
    link("west", "up")
    at(20)
    stop.set()
    end = time.time() + 2
    while status().get("saved_ns", 0) < end * 1e9:
        assert time.time() < end + 30, "the cluster did not catch up"
        time.sleep(0.3)
    named = sorted({a["src_ip"] for a in parse(cli("alerts").stdout)})
    print("west's gaps:", gaps(source("west")), "withheld:", status().get("withheld_events"))
    return named and f"{len(named)} honest clients are named, such as {named[:3]}"


main(body)
