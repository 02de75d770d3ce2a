#!/usr/bin/env python3
"""With `-i any`, a link that goes down is never noticed: honest hosts are named as scanners, under a green status.

A passive tap gives the two directions on the ports tx and rx. Three clients connect to many servers and ping them, and all is answered.
The link of rx is down for 3 s. `control` captures the same ports as `-i tx -i rx`, which withholds those events and says `interface_down`.
"""

import threading
import time

from lib.base import CONTROL, main, stop
from lib.frames import frame, ping
from lib.live import await_sources, ingest, link, problems, send, up
from lib.local import cli, key, parse, status
from lib.taps import tap


def honest():
    for i in range(10**6):
        if stop.wait(0.005):
            return
        c, s, p = f"10.1.{i % 3}.1", f"10.200.{i % 250}.{1 + i // 250}", 20000 + i
        send("tx", [frame(c, s, p, 443, 2, 100)])
        send("rx", [frame(s, c, 443, p, 18, 500, 101)])
        send("tx", [frame(c, s, p, 443, 16, 101, 501), ping(c, s, 8)])
        send("rx", [ping(s, c, 0)])


def body():
    up()
    tap("tx", "rx", witness=False)
    ingest("ingress", *(["tx", "rx"] if CONTROL else ["any"]))
    await_sources(*(["tx", "rx"] if CONTROL else ["any"]))
    threading.Thread(target=honest, daemon=True).start()
    time.sleep(4)
    assert not parse(cli("alerts").stdout), "named before the fault"
    link("rx", "down")
    time.sleep(3)
    during = status()
    link("rx", "up")
    time.sleep(3)
    named, st = [key(a)[:2] for a in parse(cli("alerts").stdout)], status()
    assert all(s["accepted"] > 500 for s in st["sources"])
    print(
        "while it is down:", problems(during), "keeping_up:", during["keeping_up"], "| withheld:", st["withheld_events"]
    )
    return named and f"honest hosts are named: {named}"


main(body)
