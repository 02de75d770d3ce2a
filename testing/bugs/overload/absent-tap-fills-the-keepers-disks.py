#!/usr/bin/env python3
"""One tap's ingress is paused for 11 s while three other taps are busy. Time stands, so no checkpoint is called for, and the busy taps
are never told to spool. They use up the reserve, and fill all keepers' disks (600 MiB each here). When the first tap is back,
nothing can be written or trimmed, and all alerts stop for good. Argument: `control` leaves the pause out."""

import os
import shutil
import signal
import time

from lib.base import CONTROL, LIB, D, S, T, main, say, sh, spawn, until
from lib.core import cli, data, scan, sig, status, tmpfs, up, verdict
from lib.frames import udp
from lib.local import start
from lib.taps import send, tap

KEEPERS = [f"keeper-{i}" for i in (1, 2, 3)]
BUSY = ["east", "north", "south"]


def body():
    with open(T + "/site.seine", "w") as rules:
        rules.write("use builtin\n" + open(LIB + "/pattern.seine").read())
    up("--workers", 2, "--memory", "64GiB", "--rules", T + "/site.seine")
    sig("KILL", *KEEPERS)
    for k in KEEPERS:
        os.rename(data(k), f"{T}/{k}")
        tmpfs(data(k), "600m")
        sh("cp", "-a", f"{T}/{k}/.", data(k))
    start(*KEEPERS)
    assert cli("keepers", "wait").returncode == 0
    tap(*BUSY, "west", witness=False, mtu=9000)
    tmpfs(T + "/spool", "4g")
    flags = ["--dir", D, "--ring", "128MiB", "--spool-dir", T + "/spool"]
    *_, west = [spawn(n, S, "ingest", "-i", f"{n}={n}", *flags) for n in (*BUSY, "west")]
    assert until(lambda: len(status().get("sources", [])) == 4, 20, 0.2)
    time.sleep(1)
    burst = [udp("10.1.0.1", f"10.2.0.{i % 9}", 5000, 7, bytes(8000)) for i in range(26)]
    if not CONTROL:
        west.send_signal(signal.SIGSTOP)
    began, fullest = time.time(), 0
    for step in range(1100):  # 21 MB a second on each
        for n in BUSY:
            send(n, burst)
        fullest = max(fullest, shutil.disk_usage(data(KEEPERS[0])).used)
        time.sleep(max(0, began + step / 100 - time.time()))
    west.send_signal(signal.SIGCONT)
    send("east", scan("10.9.9.9"))
    is_named = until(lambda: "10.9.9.9" in cli("alerts", t=2).stdout, 20, 0.5)
    free = [shutil.disk_usage(data(k)).free >> 10 for k in KEEPERS]
    say(f"fullest {fullest >> 20} MiB, now free {free} KiB |", verdict())
    return not is_named and "20 s after the tap's return the scan is not named"


main(body)
