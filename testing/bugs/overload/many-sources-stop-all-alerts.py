#!/usr/bin/env python3
"""A cluster with 80 sources never raises an alert again, once its worker has been paused while they are accepted.

It has the built-in rules and one worker node. Each capture has a mail of 4.6 MB, whose bytes are shipped, and an address
scan. A journal answers a pull with at least one batch of 4 MiB for each source, in one message. That is over
256 MiB, the largest message, so it is dropped at every try.

control: the same traffic in 10 captures."""

import os
import signal
import subprocess
import time

from lib import base
from lib import rules as rig
from lib.rules import SYN, addr

UPLOADS, NODES = 80, 1
SOURCES = 10 if base.CONTROL else UPLOADS
tmp = rig.start()
mail = [(False, b"220 mx ESMTP\r\n"), (True, b"DATA\r\n"), (False, b"354 go on\r\n")] + [
    (True, (b"x" * 78 + b"\r\n") * 112)
] * 512
flags, frames = [], 0
for source in range(SOURCES):
    cap = rig.Cap(f"{tmp}/tap{source}.pcap")
    for upload in range(source, UPLOADS, SOURCES):
        cap.talk(upload / 1000, addr(f"10.0.0.{upload + 1}"), addr("203.0.113.5"), 40000, 25, mail)
        for target in range(60):
            cap.tcp(target / 100, addr(f"198.18.{upload}.7"), addr(f"172.16.{upload}.{target + 1}"), 50000, 23, SYN)
    flags += ["-r", cap.close()]
    frames += len(cap.frames)
expected = rig.canon(rig.detect(*flags))
assert len(expected) >= UPLOADS

# Only a limit, as on a server: about 1 GiB is used. Under a small one, ingress soon cuts smaller batches.
cluster = rig.Cluster("--worker-nodes", NODES, memory="32GiB")
workers = cluster.pids("worker")
for pid in workers:
    os.kill(pid, signal.SIGSTOP)
ingest = cluster.ingest(*flags, "--wait", stderr=subprocess.DEVNULL)
began = time.time()
while cluster.status().get("packets", {}).get("accepted", 0) < frames * 0.9 and time.time() - began < 20:
    time.sleep(0.5)
print(
    f"paused for {time.time() - began:.0f} s, until {cluster.status()['packets']['accepted']:,} of {frames:,} frames were accepted"
)
for pid in workers:
    os.kill(pid, signal.SIGCONT)


def has_ended(seconds):
    try:
        return ingest.wait(seconds) == 0
    except subprocess.TimeoutExpired:
        return False


if not has_ended(60):
    print("after 60 s:", "\n".join(cluster.run("status").stdout.splitlines()[:2]))
    cluster.run("down")
    cluster.run("up")
    print("after `seine down` and `seine up`, and 30 s more: ingest has", "ended" if has_ended(30) else "not ended")
got = rig.canon(cluster.alerts())
print(f"the reference raises {len(expected)} alerts, and the cluster {len(got)}")
base.verdict_of(got != expected)
