#!/usr/bin/env python3
"""A tap's ingress is paused for 11 s while a busy pipe is read with --shed. The pipe is held to no share of the disks' room,
and fills all keepers' disks (600 MiB each here). When the tap is back, nothing can be written or trimmed, and all alerts stop.
Argument: `control` leaves the pause out."""

import os
import shutil
import signal
import subprocess as sp
import time

from lib.base import CONTROL, LIB, D, S, T, main, say, sh, spawn, until
from lib.core import cli, data, scan, sig, tmpfs, up, verdict
from lib.frames import HEADER, records, udp
from lib.local import expect, start, wait_for_taps
from lib.taps import send, tap

KEEPERS = [f"keeper-{i}" for i in (1, 2, 3)]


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
    tap("west", witness=False)
    west = spawn("west", S, "ingest", "-i", "west", "--dir", D, "--ring", "16MiB")
    wait_for_taps("west")
    expect("east")
    pipe = spawn("east", S, "ingest", "--dir", D, "-r", "east=-", "--shed", stdin=sp.PIPE).stdin
    pipe.write(HEADER)
    burst = [udp("10.1.0.1", f"10.2.0.{i % 9}", 5000, 7, bytes(8000)) for i in range(78)]
    began = time.time()
    for step in range(1300):  # 62 MB a second
        if step == 200 and not CONTROL:
            west.send_signal(signal.SIGSTOP)
        pipe.write(records((time.time(), f) for f in burst))
        time.sleep(max(0, began + step / 100 - time.time()))
    west.send_signal(signal.SIGCONT)
    pipe.close()
    send("west", scan("10.9.9.9"))
    is_named = until(lambda: "10.9.9.9" in cli("alerts", t=2).stdout, 30, 0.5)
    say("free", [shutil.disk_usage(data(k)).free >> 10 for k in KEEPERS], "KiB |", verdict())
    return not is_named and "30 s after the tap's return the scan is not named"


main(body)
