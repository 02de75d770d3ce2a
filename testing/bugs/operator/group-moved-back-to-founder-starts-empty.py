#!/usr/bin/env python3
"""A group that control places back on its founders is founded afresh, and the real copy is then deleted.

A cluster from `seine up --keepers 1` gets two more keepers, and balancing moves the alert log off the founder. The keeper that holds it
is then frozen for 3 s while `seine keepers remove` runs (default), or is down for 66 s and comes back with its disk intact (`reboot`).
No disk is damaged. Every saved alert must still be there afterwards. With `control` the keeper is removed without being frozen.
snapshot_after_bytes only ages the cluster: until its first image, the central partition would offer the lost alerts again."""

import os
import signal
import sys
import time

from lib.base import CONTROL, D, must, say, spawn
from lib.local import key, nodes
from lib.operator import S, alerts, cli, main, scans_file, show, status, until, up, verdict


def groups():
    return {g["name"]: g["members"] for g in status().get("groups", []) if not g["rebuilding"]}


def body():
    up("--keepers", 1, "--tune", "snapshot_after_bytes=16384")
    for i in range(6):
        must(cli("ingest", "-r", "tap=" + scans_file(f"f{i}", 10 + i, 200, 1.7e9 + 100 * i), "--wait"))
    for _ in range(2):
        must(cli("keepers", "add"))
    assert until(lambda: len(g := groups()) == 6 and sum(m == ["keeper-1"] for m in g.values()) == 2, 40), groups()
    before, placed = alerts(), groups()
    say(len(before), "alerts are saved;", placed)
    holder = placed["alert-log"][0]
    pid = nodes()[holder]["pid"]
    assert holder not in ("keeper-1", *placed["control"])
    if "reboot" in sys.argv:
        os.kill(pid, signal.SIGKILL)
        time.sleep(5 if CONTROL else 66)
        show(cli("up"))
    else:
        if not CONTROL:
            os.kill(pid, signal.SIGSTOP)
        remove = spawn("remove", S, "keepers", "remove", holder, "--dir", D)
        time.sleep(3)
        if not CONTROL:
            os.kill(pid, signal.SIGCONT)
        say("remove exits with", remove.wait(60))
    time.sleep(5)
    after = alerts()
    lost = set(map(key, before)) - set(map(key, after))
    say(len(after), "alerts are saved;", groups(), verdict())
    return lost and f"{len(lost)} of {len(before)} saved alerts are gone"


main(body)
