#!/usr/bin/env python3
"""A tap has an ingress and a standby, each on a mirror of its own. The first mirror stops with its link up, as when a switch loses its
mirror session. The standby captures every frame, but never goes on. With `control` that link goes down instead.
With `restart` it is the standby's mirror that stops. The status must name that, and a restart of the sound ingress must not lose the tap."""

import sys
import time

from lib.base import CONTROL, P, T, main, say, stop, until
from lib.live import await_sources, ingest, link, problems, scans, source, traffic, up
from lib.local import cli, parse, status
from lib.taps import tap

RESTART = "restart" in sys.argv


def body():
    up("--keepers", 1)
    tap("a", "b", witness=False)
    ingest("first", "east=a", flags=["--spool-dir", T + "/a"])
    await_sources("east")
    ingest("standby", "east=b", flags=["--spool-dir", T + "/b", "--standby"])
    assert until(lambda: source("east")["standbys"], 30, 0.2)
    sound, faulty = "ab" if RESTART else "ba"
    copies, bad = [faulty], []
    traffic(sound, filler=2, copies={sound: copies})
    assert until(lambda: status()["alerts"] >= 6, 30, 0.2)
    link(faulty, "down") if CONTROL else copies.clear()
    if RESTART:
        if not until(problems, 20, 0.5):
            bad.append(f"no problem is named for 20 s, and {source('east')['standbys']} standby is ready")
        P["first"].terminate()
        P["first"].wait(30)
        ingest("first", "east=a", flags=["--spool-dir", T + "/a"])
    since = time.time()
    time.sleep(20)
    say(problems())
    stop.set()
    end = time.time() + 2
    assert until(lambda: status()["saved_ns"] > end * 1e9, 30, 0.2), problems()
    named, east = {a["src_ip"] for a in parse(cli("alerts").stdout)}, source("east")
    later = [c for c, (_, t) in scans.items() if t > since + RESTART * 2]
    say({k: east.get(k) for k in ("accepted", "refused", "missed", "blind_spans", "standbys")})
    if lost := [c for c in later if c not in named]:
        bad.append(f"{len(lost)} of {len(later)} scans that a running ingress captured are never named")
    return bad


main(body)
