#!/usr/bin/env python3
"""k1's disk is full during an upgrade from $SEINE_0_4, and then gets room. Its replicas catch up in the new format, but the folder keeps the old
format's mark. The old release then starts on it, where it must refuse. With `control` the disk always has room.
With `first` or `last`, k1 starts before or after the others."""

import os
import signal
import sys
import time

from lib.base import CONTROL, P, T, must, say
from lib.operator import NEW, cli, end, init, install, keeper, main, ready, scans_file, sh, tail, until, verdict, worker

KS = ("k1", "k2", "k3")


def body():
    disk = T + "/data/k1"
    os.makedirs(disk)
    must(sh("mount", "-t", "tmpfs", "-o", "size=2G" if CONTROL else "size=64M", "x", disk))
    init(3)
    [keeper(k) for k in KS]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "s=" + scans_file("a", 1, 5, 1700000000), "--more"))
    CONTROL or sh("sh", "-c", f"cat /dev/zero > {disk}/junk")
    install(NEW)
    end(*KS, "w1")
    if "last" in sys.argv:
        [keeper(k) for k in KS[1:]]
        assert until(lambda: verdict().count("waits for k1") == 2)
        keeper("k1")
    elif "first" in sys.argv:
        keeper("k1")
        assert until(lambda: "waits for k2" in verdict())
        [keeper(k) for k in KS[1:]]
    else:
        [keeper(k) for k in KS]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "s=" + scans_file("b", 2, 5, 1700001000), "--more"))
    time.sleep(3)
    must(sh("mount", "-o", "remount,size=2G", disk))
    must(cli("keepers", "wait"))
    time.sleep(3)
    say(open(disk + "/identity.json").read().replace("\n", ""))
    end(*KS, sig=signal.SIGTERM)
    install(os.environ["SEINE_0_4"])
    before = sh("sh", "-c", f"cd {disk}; find . -type f ! -name junk | sort | xargs md5sum").stdout.splitlines()
    keeper("k1")
    time.sleep(3)
    after = sh("sh", "-c", f"cd {disk}; find . -type f ! -name junk | sort | xargs md5sum").stdout.splitlines()
    say(
        "0.4.0 on k1: exit",
        P["k1"].poll(),
        tail("k1", 3),
        "\nchanged:",
        sorted({row[34:] for row in set(before) ^ set(after)}),
    )
    return P["k1"].poll() is None and "0.4.0 runs on a folder with entries of format 5"


main(body, os.environ["SEINE_0_4"])
