#!/usr/bin/env python3
"""Two ingresses capture different links under one name, as two sensors do that each run `seine ingest -i eth1`. Neither has --standby.
One link is never inspected or counted. That must at least be a named problem. With `control` their names differ."""

import time

from lib.base import CONTROL, P, T, log, main, say, stop, until
from lib.live import await_sources, ingest, problems, scans, source, traffic, up
from lib.local import cli, parse, status, verdict
from lib.taps import tap


def body():
    up("--keepers", 1)
    tap("a", "b", witness=False)
    ingest("first", "eth1=a", flags=["--spool-dir", T + "/a"])
    await_sources("eth1")
    ingest("second", "other=b" if CONTROL else "eth1=b", flags=["--spool-dir", T + "/b"])
    assert until(lambda: source("other") or source("eth1")["standbys"], 30, 0.2)
    time.sleep(2)
    traffic("a", "b", filler=5)
    if until(lambda: problems() not in ([], ["alerts_late"]) or P["second"].poll() is not None, 40, 0.5):
        return say(verdict(), log("second"))
    said = verdict()
    stop.set()
    end = time.time() + 2
    assert until(lambda: status()["saved_ns"] > end * 1e9, 30, 0.2)
    say(source("eth1")["standbys"], "standbys;", log("second"))
    named = {a["src_ip"] for a in parse(cli("alerts").stdout)}
    lost = [c for c in scans if c not in named]
    return lost and f"{len(lost)} of {len(scans)} scans are never named, and the status said: {said}"


main(body)
