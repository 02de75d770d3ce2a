#!/usr/bin/env python3
"""With `-i any`, a restart on one machine gives up over 2 s of frames, with no count, if any interface has come or gone meanwhile.

The ingress is killed, an unrelated idle veth is added, and a new ingress starts at once. Only the frames before its start may be lost,
and they must be counted. `control` adds no interface.
"""

import time

from lib.base import CONTROL, main, sh, stop
from lib.live import at, await_sources, gaps, ingest, scans, source, traffic, up
from lib.local import follow, seen
from lib.taps import tap


def body():
    up()
    tap("east", witness=False)
    follow()
    p = ingest("first", "any")
    await_sources("any")
    traffic("east", every=0.1)
    at(3)
    p.kill()
    p.wait()
    if not CONTROL:
        sh("ip", "link", "add", "name", "other", "type", "veth", "peer", "name", "othero")
    ingest("second", "any")
    at(9)
    stop.set()
    time.sleep(2.5)
    s = source("any")
    named = {a["src_ip"] for _, a in seen}
    print("spans:", gaps(s), "missed:", s["missed"], "unnamed scanners:", len(set(scans) - named))
    return [g for g in gaps(s) if g[2] is None or g[1] - g[0] > 1.5]


main(body)
