#!/usr/bin/env python3
"""docs/upgrading.md: a node that crashes after the install "comes back with the new build, and takes no part until the switch", and
the upgrade can be called off by installing the old program again. Needs $SEINE_FORMAT_8.

The archiver of a cluster of 0.7.0 crashes just after a commit that passes its `--size`, as most commits to a full archive do. It comes back with
the new program, and the upgrade is called off. 0.7.0 must go on storing and finding records. With `control` it comes back with the old program."""

import os
import random
import socket
import time

from lib import base
from lib.base import CONTROL, D, P, T, main, say, spawn, until
from lib.frames import pcap, udp
from lib.history_rig import T0, A, archiver, files, flows, ingest, stored, up, visits
from lib.local import verdict

NEW, base.S = base.S, os.environ["SEINE_FORMAT_8"]


def noise(start):
    def any_frame():
        hosts = [socket.inet_ntoa(b"\x0b" + random.randbytes(3)) for _ in "ab"]
        return udp(*hosts, *random.sample(range(20000, 60000), 2), bytes(random.randrange(200)))

    return pcap(
        T + "/noise.pcap", [(start + at, any_frame()) for at in sorted(random.uniform(0, 20) for _ in range(25000))]
    )


def is_over():
    return sum(int(it.st_size) for it in map(os.stat, files())) > 1 << 20


def body():
    up("--shards", 16, "--tune", "archive_after_ms=1000")
    words = ["archive", "--dir", D, "--to", A, "--keep", "7d", "--size", "1MiB", "--name", "a1"]
    archiver("a1", "--size", "1MiB")
    for i in range(10):
        feeding = spawn("ingest", base.S, "ingest", "--dir", D, "-r", "tap=" + noise(T0 + 30 * i), "--wait")
        if until(lambda: is_over() or P["ingest"].poll() is not None, 90, 0.005) and until(is_over, 3, 0.005):
            break
    P["a1"].kill(), P["a1"].wait(), feeding.wait()
    assert is_over()
    spawn("a1", base.S if CONTROL else NEW, *words)
    time.sleep(5)
    P["a1"].kill(), P["a1"].wait()
    spawn("a1", base.S, *words)
    ingest(visits("last", 200, 300, T0 + 330))
    stored(300, "--host", "10.200.0.0/16", t=15)
    got = flows("--host", "10.200.0.0/16")
    say(verdict())
    return got.records.total() != 300 and f"{got.records.total()} of 300 new records are found: {got.text[:200]}"


main(body)
