#!/usr/bin/env python3
"""`forward --to - --once >> FILE` meets a full disk, and runs again once there is room. The control's disk never fills."""

import contextlib
import json
import os
import subprocess as sp

from lib.base import CONTROL, D, S, T, main, must, sh
from lib.clients import ingest, offset, pcap, saved, scans, up


def forward():
    return sp.run(
        [S, "forward", "--dir", D, "--to", "-", "--once"], stdout=open(T + "/disk/out", "a"), stderr=sp.DEVNULL
    ).returncode


def body():
    up("--shards", 8)
    os.mkdir(T + "/disk")
    must(sh("mount", "-t", "tmpfs", "-o", "size=1m" if CONTROL else "size=4k", "none", T + "/disk"))
    for n in range(8):
        must(ingest("-r", pcap(f"{n}.pcap", scans(n, 1, 3600)), "--wait", quiet=True))
        if forward():
            must(sh("mount", "-o", "remount,size=1m", T + "/disk"))
    assert forward() == 0
    missing = set(map(offset, saved()))
    assert len(missing) == 8
    for line in open(T + "/disk/out"):
        with contextlib.suppress(ValueError):
            missing.discard(offset(json.loads(line)))
    return missing and f"no valid line holds the offsets {missing}"


main(body)
