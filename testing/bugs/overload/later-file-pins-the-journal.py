#!/usr/bin/env python3
"""Two captures are ingested together, and the small one is from the next day. Its first batch waits in the journal, and keeps the
log from being trimmed behind it, though every shard has checkpointed far beyond. The long capture then fills all keepers' disks
(300 MB each here) and the cluster stops for good. Argument: `control` dates the small capture like the long one."""

import glob
import os
import shutil
import time

from lib.base import CONTROL, D, S, T, main, say, spawn
from lib.base import sh_or_124 as sh
from lib.core import cli, data, scan, sig, status, tmpfs, up, verdict
from lib.frames import pcap
from lib.local import start


def body():
    keepers = [f"keeper-{i}" for i in (1, 2, 3)]
    up("--workers", 2, "--memory", "4GiB")
    sig("KILL", *keepers)
    for k in keepers:
        os.rename(data(k), f"{T}/{k}")
        tmpfs(data(k), "300m")
        sh("cp", "-a", f"{T}/{k}/.", data(k))
    start(*keepers)
    assert cli("keepers", "wait").returncode == 0
    at = 1799064000 + (0 if CONTROL else 86400)
    sources = [
        "-r",
        "gen:rate=20k,seconds=1000,read=100%,attacks=none,taps=1",
        "-r",
        "other=" + pcap(T + "/other.pcap", [(at + i * 0.001, f) for i, f in enumerate(scan("10.1.0.1"))]),
    ]
    ingest = spawn("ingest", S, "ingest", "--dir", D, *sources, "--wait")
    most, last, moved = 0, None, time.time()
    while ingest.poll() is None and time.time() < moved + 30:
        st = status()
        time.sleep(1)
        most = max(most, shutil.disk_usage(data("keeper-1")).used)
        if st and st["packets"]["accepted"] != last:
            last, moved, known = st["packets"]["accepted"], time.time(), st
    journal = sum(map(os.path.getsize, glob.glob(data("keeper-1") + "/journal-0/*.log")))
    say(
        f"accepted {last} frames in {known['journal_bytes']} bytes; the oldest checkpoint is {(known['horizon_ns'] - known['trimmed_ns']) / 1e9:.0f} s behind the",
        f"horizon, which is {known['horizon_ns'] / 1e9 - 1799063997:.0f} s into the capture; journal on disk {journal}, fullest {most}",
    )
    say("ingest:", ingest.poll(), "|", verdict())
    return ingest.poll() != 0 and "the journal was never trimmed, the disks are full and nothing has moved for 30 s"


main(body)
