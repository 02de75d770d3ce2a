#!/usr/bin/env python3
"""A tap's port loses its link, and the ingress is killed. A new one goes on from a second port, with the same spool folder.
All that the second port gets from then on must be accepted, and its scanners named. But the dead port's ring, which is empty, takes their place.

`hang`: the mirror just stops, and its link stays up. `control`: the old ingress is stopped cleanly, so it leaves no ring."""

import sys
import time

from lib.base import CONTROL, T, main, must, sh, stop, until
from lib.live import await_sources, gaps, ingest, link, now, scans, source, traffic, up
from lib.local import cli, parse, status
from lib.taps import lock, sent, tap


def body():
    must(sh("mount", "-t", "tmpfs", "data", T))
    up("--keepers", 1, "--worker-nodes", 1)
    tap("east", "spare", "void", witness=False)
    first = ingest("first", "east")
    await_sources("east")
    mirrors = {"void": ["east"]}
    traffic("void", copies=mirrors)
    time.sleep(3)
    mirrors.clear()
    "hang" in sys.argv or link("east", "down")
    time.sleep(0.5)
    first.terminate() if CONTROL else first.kill()
    first.wait()
    time.sleep(2)
    ingest("second", "east=spare")
    time.sleep(0.3)
    with lock:
        mirrors["void"], moved, moved_at = ["spare"], time.time(), now()
    time.sleep(12)
    stop.set()
    end = time.time()
    assert until(lambda: status().get("saved_ns", 0) > (end + 3) * 1e9, 40, 0.2), "time stands"
    st, named = status(), {a.get("src_ip") for a in parse(cli("alerts").stdout)}
    unnamed = [round(t - moved, 1) for c, (_, t) in scans.items() if c not in named and t > moved + 1]
    east = source("east", st)
    lost = sent["east"] + sent["spare"] - east["accepted"]
    print(
        f"moved at {moved_at:.1f}, refused",
        st["packets"]["refused_by_reason"],
        "missed",
        east["missed"],
        gaps(east),
        "withheld",
        st["withheld_events"],
    )
    return (lost or unnamed) and f"{lost} frames are lost, and the scans of these seconds after the move: {unnamed}"


main(body)
