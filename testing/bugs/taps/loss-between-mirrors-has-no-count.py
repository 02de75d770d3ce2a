#!/usr/bin/env python3
"""An ingress is killed, and the next captures another copy of the mirror, as on another machine. The frames in between are in
no count. With `control`, it captures the same interface.
With `deleted`, the first one's interface is deleted after those frames, and made anew for the next, which must accept them."""

import sys
import time

from lib.base import CONTROL, main, sh, until
from lib.live import await_sources, finish, gaps, ingest, scan, send, source, up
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
    is_deleted = "deleted" in sys.argv and not CONTROL
    if is_deleted:
        assert sh("ip", "link", "del", "east").returncode == 0
        tap("east", witness=False)
    ingest("second", "east" if CONTROL or is_deleted else "east=copy")
    await_sources("east")
    if is_deleted:
        is_whole = until(lambda: source("east")["accepted"] == 60, 15, 0.2)
        return not is_whole and f"the old ring's 30 frames are not accepted: {gaps(source('east'))}"
    _, _, count = finish(1)
    return count["east"]["uncounted"] and f"the counts do not add up: {count['east']}"


main(body)
