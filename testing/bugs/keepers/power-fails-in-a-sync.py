#!/usr/bin/env python3
"""The power fails while all three keepers sync several blocks of the alert log, and leaves the first unreadable. Whatever else they were
writing meanwhile is whole. Nothing of that append was confirmed, so the log must go on without it. With `control` the block is only junk."""

import glob
import os
import time

from lib.base import CONTROL, D, T, main, say
from lib.core import cli, data, faulty_disk, sig, tmpfs, up, verdict
from lib.frames import pcap, scan
from lib.local import start

KEEPERS, BLOCK = ["keeper-1", "keeper-2", "keeper-3"], 4096


def scans(net):
    """Their alerts come in one append."""
    return pcap(f"{T}/{net}.pcap", [(1.7e9 + 100 * net, f) for i in range(1, 101) for f in scan(f"10.{net}.{i}.1")])


def last_block(path):
    return os.path.getsize(path) - BLOCK


def body():
    tmpfs(D, "1g")  # Its syncs are quick, whatever other cases write.
    up("--workers", 2)
    sig("KILL", *KEEPERS)
    disks = {k: faulty_disk(k) for k in KEEPERS}
    [start(k, env=env) for k, (env, _) in disks.items()]
    assert cli("ingest", "-r", "a=" + scans(1), "--wait").returncode == 0
    before = cli("alerts").stdout
    assert before and cli("keepers", "wait").returncode == 0
    time.sleep(1)
    ends = {}
    for k, (_, faults) in disks.items():
        path = sorted(glob.glob(data(k) + "/alert-log/*.log"))[-1]
        ends[k] = path, last_block(path)
        open(faults + "/power_fails", "w").write(f"{os.stat(path).st_ino} {ends[k][1] + BLOCK}")
    assert cli("ingest", "-r", "a=" + scans(2), "--wait", t=4).returncode
    sig("KILL", *KEEPERS)
    assert any(last_block(path) > at for path, at in ends.values())
    for k, (env, faults) in disks.items():
        path, at = ends[k]
        os.remove(faults + "/power_fails")
        with open(path, "r+b") as file:
            file.seek(at)
            file.write(b"\x5a" * BLOCK)
        if not CONTROL:
            open(faults + "/torn_sector", "w").write(f"{os.stat(path).st_ino} {at}")
        start(k, env=env)
    r = cli("keepers", "wait", t=15)
    say("keepers wait:", r.returncode, "|", verdict())
    if r.returncode:
        return "the alert log has no leader after 15 s"
    return not cli("alerts").stdout.startswith(before) and "the log has changed"


main(body)
