#!/usr/bin/env python3
"""A cluster that began with one keeper has grown to three. The keeper that now has the alert log is removed, and is frozen for 3 s
just then. A group that comes back to its only founder is founded afresh there, control takes that for a finished move, and the
real copy is deleted. No disk is damaged. Argument: `control` leaves the freeze and the removal out; `nofreeze` only the freeze."""

import sys
import threading
import time

from lib.base import CONTROL, main, say
from lib.core import cli, leader, nodes, sig, status, tune, up, verdict
from lib.local import parse


def body():
    up(
        "--keepers", 1, "--workers", 2, *tune(snapshot_after_bytes=4096)
    )  # ages the store, which would else raise them all again
    first, second = "gen:seed=1,rate=20k,seconds=100,taps=1", "gen:seed=2,rate=20k,seconds=10,taps=1,start=1799074097"
    assert cli("ingest", "-r", first, "--wait").returncode == 0
    before = parse(cli("alerts").stdout)
    assert before
    for wait in (12, 9):
        r = cli("keepers", "add")
        assert r.returncode == 0, r.stderr
        nodes()
        time.sleep(wait)
        cli("keepers", "wait")
    holder = leader("alert-log")
    say("saved", len(before), {g["name"]: g["members"][0] for g in status()["groups"]})
    if not CONTROL:
        if "nofreeze" not in sys.argv:
            sig("STOP", holder)
            threading.Timer(3, sig, ("CONT", holder)).start()
        r = cli("keepers", "remove", holder, t=40)
        say("keepers remove:", r.returncode, r.stderr.strip()[-60:])
    time.sleep(5)
    r = cli("alerts")
    after = parse(r.stdout)
    say("alerts:", len(after), "| status:", verdict(), {g["name"]: g["members"] for g in status().get("groups", [])})
    if after != before:
        return f"the log had {len(before)} saved alerts and now has {len(after)}"
    r = cli("ingest", "-r", second, "--wait", t=30)
    say("next ingest:", r.returncode, "| status:", verdict())
    return r.returncode and "no alert is saved any more"


main(body)
