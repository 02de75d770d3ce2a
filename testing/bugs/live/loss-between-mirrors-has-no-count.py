#!/usr/bin/env python3
"""An ingress is killed, and the next captures another copy of the mirror, as on another machine. The frames in between are in
no count. With `control`, it captures the same interface."""

import time

from lib.base import CONTROL, main
from lib.live import await_sources, finish, ingest, scan, send, up
from lib.taps import tap, wires


def body():
    up()
    tap("east")
    first = ingest("first", "east")
    await_sources("east")
    send("east", scan("10.1.0.1"))
    time.sleep(2)
    tap("copy", witness=False)
    first.kill()
    first.wait()
    for wire in wires:
        send(wire, scan("10.1.0.2"))
    ingest("second", "east" if CONTROL else "east=copy")
    await_sources("east")
    _, _, count = finish(1)
    return count["east"]["uncounted"] and f"the counts do not add up: {count['east']}"


main(body)
