#!/usr/bin/env python3
"""One FTP connection of 6 MB stops every alert of a cluster with the built-in rules, for good.

The cluster has the default shape, and takes a capture at its own pace. Throughout it, scanners come one after
another. After 5 s one connection names a user of 256 bytes, and pipelines 450,000 short passwords within 0.15 s,
which are all refused. Each refusal of 13 bytes gives about 900 bytes of updates, so one round of one worker has over
256 MiB, the largest message. Its report is dropped at every try, and a restart runs the same round again.

control: the same connection, with a user of 4 bytes."""

import itertools
import os
import subprocess

from lib import base
from lib import rules as rig
from lib.rules import SYN, addr

TRIES, PER_SEGMENT = 450_000, 150
tmp = rig.start()
cap = rig.Cap(tmp + "/tap.pcap")
for scanner in range(10):
    for target in range(60):
        cap.tcp(
            scanner + target / 100, addr(f"198.51.{scanner}.7"), addr(f"10.{scanner}.0.{target + 1}"), 50000, 23, SYN
        )
passwords = itertools.product(range(35, 127), repeat=3)
lines = [
    (False, b"220 ready\r\n"),
    (True, b"USER " + b"u" * (4 if base.CONTROL else 256) + b"\r\n"),
    (False, b"331 password\r\n"),
]
for _ in range(TRIES // PER_SEGMENT):
    lines += [
        (True, b"".join(b"PASS %s\n" % bytes(next(passwords)) for _ in range(PER_SEGMENT))),
        (False, b"530\n" * PER_SEGMENT),
    ]
cap.talk(5.02, addr("2001:db8:1::5"), addr("2001:db8:2::9"), 40000, 21, lines, step=0.15 / len(lines))
path = cap.close()
expected = rig.canon(rig.detect("-r", path))
assert len(expected) >= 10

cluster = rig.Cluster()
ingest = cluster.ingest("-r", path, "--wait", "--pace", "realtime", stderr=subprocess.DEVNULL)


def has_ended(seconds):
    try:
        return ingest.wait(seconds) == 0
    except subprocess.TimeoutExpired:
        return False


if not has_ended(60):
    print("after 60 s:", cluster.run("status").stdout.split("\n\n")[0])
    cluster.run("down")
    cluster.run("up")
    print("after `seine down` and `seine up`, and 40 s more: ingest has", "ended" if has_ended(40) else "not ended")
got = rig.canon(cluster.alerts())
print(
    f"a capture of {os.path.getsize(path):,} bytes: the reference raises {len(expected)} alerts, and the cluster {len(got)}"
)
base.verdict_of(got != expected)
