#!/usr/bin/env python3
"""The tap `east` reads port one by mistake. Its ingress is killed, and the next has `east` on port two and `west` on port one.
East must have just the frames of port two. But east goes on reading port one's old ring, and loses its own first 6 s.

`control`: the old ingress is stopped cleanly, so it leaves no ring."""

import time

from lib.base import CONTROL, T, main, must, sh, stop, until
from lib.frames import frame
from lib.live import await_sources, gaps, ingest, scans, send, source, traffic, up
from lib.local import cli, parse, status
from lib.taps import sent, tap


def body():
    must(sh("mount", "-t", "tmpfs", "data", T))
    up("--keepers", 1, "--worker-nodes", 1)
    tap("one", "two", witness=False)
    first = ingest("first", "east=one")
    await_sources("east")
    first.terminate() if CONTROL else first.kill()
    first.wait()
    time.sleep(2)
    ingest("second", "east=two", "west=one")
    time.sleep(0.5)
    traffic("two")
    for i in range(1000):
        send("one", [frame("10.5.0.1", "10.6.0.1", 2000 + i, 80, 16)])
        time.sleep(0.008)
    stop.set()
    end = time.time()
    assert until(lambda: status().get("saved_ns", 0) > (end + 3) * 1e9, 40, 0.2), "time stands"
    st, named = status(), {a.get("src_ip") for a in parse(cli("alerts").stdout)}
    east, west = (source(n, st) for n in ("east", "west"))
    print("sent", dict(sent), [(s["name"], s["accepted"], s["refused"], s["missed"], gaps(s)) for s in (east, west)])
    unnamed = len(set(scans) - named)
    is_right = (east["accepted"], west["accepted"]) == (sent["two"], sent["one"]) and unnamed <= 1
    return (
        not is_right
        and f"east has {east['accepted']} of {sent['two']} frames, and {unnamed} of {len(scans)} scanners are not named"
    )


main(body)
