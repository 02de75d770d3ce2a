#!/usr/bin/env python3
"""Two keepers move to new machines, and the move is taken back. k3's disk travels with it both ways, and is never old. k2 gets a copy of its
disk, and returns to the original. Meanwhile k1 and k2 have saved an alert while k3 was stopped. So one disk is old and k1 is down:
the others must wait for k1, and keep the alert. With `control`, k3 stays on its machine.
With `full`, k3's disk is full for as long as it is on the other machine."""

import json
import os
import sys
import time

from lib import base
from lib import record as r
from lib.base import CONTROL, S, main, say
from lib.frames import pcap, scan


def start_on(machine, k):
    """Each machine has its own /dev/shm."""
    os.makedirs("shm/" + machine, exist_ok=True)
    mount = f'mount --bind shm/{machine} /dev/shm && exec "$@"'
    r.procs[k] = base.spawn(k, "unshare", "-m", "sh", "-c", mount, "-", S, *r.commands[k])


def ingest(n):
    frames = [(1_790_000_000 + 100 * n, f) for f in scan(f"10.1.0.{n}")]
    r.must("ingest", "-r", pcap(f"scan{n}.pcap", frames), "--wait")


def scanners(t=60):
    said = r.cli("alerts", t=t)
    return None if said.returncode else sorted({json.loads(a)["src_ip"] for a in said.stdout.splitlines()})


def has_k2_caught_up():
    time.sleep(2)  # The status may be from before the move.
    groups = r.status().get("groups")
    return groups and all({"k1", "k2"} <= set(group["caught_up"]) for group in groups)


def body():
    r.sh("mount -t tmpfs tmpfs /dev/shm; mkdir shm; mount -t tmpfs tmpfs shm")
    is_full = "full" in sys.argv
    is_full and r.sh("mkdir data-k3; mount -t tmpfs -o size=256m tmpfs data-k3")
    r.up(workers=1, rules=None)
    ingest(1)
    r.must("keepers", "wait")
    r.sig("KILL", "k2", "k3")
    r.sh("mv data-k2 first-k2; cp -a first-k2 data-k2")
    is_full and r.sh("! cat /dev/zero > data-k3/junk")
    start_on("new2", "k2")
    r.start("k3") if CONTROL else start_on("new3", "k3")
    ingest(2)
    # A moved keeper must hear k3 before it votes, and `keepers wait` would wait for the full disk.
    r.until(has_k2_caught_up, 60, "k2 to catch up") if is_full else r.must("keepers", "wait")
    r.sig("KILL", "k3")
    is_full and os.remove("data-k3/junk")
    ingest(3)
    before = scanners()
    say("saved:", before)
    r.sig("KILL", "k1", "k2")
    r.sh("rm -r data-k2; mv first-k2 data-k2")
    r.start("k2", "k3")
    early = r.until(lambda: scanners(5), 20)
    say("without k1:", early)
    if early:
        ingest(4)
    r.start("k1")
    time.sleep(5)
    after = r.until(scanners, 40)
    say("with k1:", after, r.cli("status").stdout[:500])
    return set(before) - set(after) and f"the saved alerts of {set(before) - set(after)} are lost"


main(body)
