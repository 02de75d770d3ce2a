#!/usr/bin/env python3
"""With no fault, one busy tap beside 30 quiet ones falls ever further behind, though the keepers' disks (300 MiB each) stay mostly free.

It may write ahead only an even share of half the free room, and that caps its rate. In `control` the disks have 16 GiB.
"""

import os
import shutil
import time

from lib.base import CONTROL, LIB, D, S, T, main, say, sh, spawn, until
from lib.core import cli, data, scan, sig, tmpfs, up
from lib.frames import udp
from lib.local import follow, seen, start, wait_for_taps
from lib.taps import send, tap

KEEPERS = [f"keeper-{i}" for i in (1, 2, 3)]
QUIET = [f"quiet{i}" for i in range(30)]


def body():
    with open(T + "/site.seine", "w") as rules:
        rules.write("use builtin\n" + open(LIB + "/pattern.seine").read())
    up("--workers", 2, "--memory", "64GiB", "--rules", T + "/site.seine")
    sig("KILL", *KEEPERS)
    for k in KEEPERS:
        os.rename(data(k), f"{T}/{k}")
        tmpfs(data(k), "16g" if CONTROL else "300m")
        sh("cp", "-a", f"{T}/{k}/.", data(k))
    start(*KEEPERS)
    assert cli("keepers", "wait").returncode == 0
    tap("busy", *QUIET, witness=False, mtu=9000)
    tmpfs(T + "/spool", "4g")
    flags = ["--dir", D, "--spool-dir", T + "/spool"]
    spawn("quiet", S, "ingest", *[word for n in QUIET for word in ("-i", n)], "--ring", "8MiB", *flags)
    spawn("busy", S, "ingest", "-i", "busy", "--ring", "128MiB", *flags)
    wait_for_taps("busy", *QUIET)
    follow()
    time.sleep(2)
    burst = [udp("10.1.0.1", f"10.2.0.{i % 9}", 5000, 7, bytes(8000)) for i in range(60)]
    began, least_free = time.time(), 1 << 60
    for step in range(1400):  # 48 MB a second
        send("busy", burst)
        least_free = min(least_free, shutil.disk_usage(data(KEEPERS[0])).free)
        time.sleep(max(0, began + step / 100 - time.time()))
    send("busy", scan("10.9.9.9"))
    sent_at = time.time()
    until(lambda: any(a.get("src_ip") == "10.9.9.9" for _, a in seen), 25, 0.05)
    delay = time.time() - sent_at
    say(f"the scan took {delay:.1f} s, and at least {least_free >> 20} MiB stayed free")
    return delay > 5 and f"a healthy cluster takes {delay:.1f} s to name a scan"


main(body)
