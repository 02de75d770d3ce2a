#!/usr/bin/env python3
"""0.4.0 with three keepers. A fourth is added whose port a firewall closes, so the first move onto it never ends, and the cluster works on. It is then upgraded.
All three keepers that hold data return, and new alerts must be saved. `dead`: k4 is also stopped for good before the upgrade. `full`: k4's port is open and its
disk is full. With `control` k4 is sound. With `stay` 0.4.0 is only restarted."""

import os
import sys
import time

from lib.base import CONTROL, D, T, must, say
from lib.operator import (
    NEW,
    S,
    alerts,
    cli,
    end,
    init,
    install,
    keeper,
    main,
    ready,
    scans_file,
    sh,
    show,
    status,
    until,
    verdict,
    worker,
)


def body():
    init(3, "--journals", 1, "--partitions", 1)
    running = ["k1", "k2", "k3"]
    [keeper(k) for k in running]
    worker("w1")
    ready()
    must(cli("ingest", "-r", "a=" + scans_file("a", 1, 10, 1.7e9), "--wait"))
    must(sh(S, "grant", "--dir", D, "keeper", "k4", "--out", f"{D}/access/k4"))
    if "full" in sys.argv:
        os.makedirs(T + "/data/k4")
        must(sh("mount", "-t", "tmpfs", "-o", "size=24k", "tmpfs", T + "/data/k4"))
    elif not CONTROL:
        must(
            sh(
                "nft",
                "add table inet t; add chain inet t c { type filter hook input priority 0; }; add rule inet t c ip daddr 127.0.0.4 tcp dport 7400 drop",
            )
        )
    keeper("k4")
    assert until(lambda: any("k4" in g["members"] for g in status()["groups"]), 15), verdict()
    time.sleep(2)
    must(cli("ingest", "-r", "b=" + scans_file("b", 2, 10, 1.7e9 + 100), "--wait"))
    say(len(alerts()), "alerts; moving:", [g["name"] for g in status()["groups"] if g["rebuilding"]], verdict())
    end(*running, "k4", "w1")
    "stay" in sys.argv or install(NEW)
    [keeper(k) for k in running + ["k4"] * ("dead" not in sys.argv)]
    worker("w1")
    r = cli("ingest", "-r", "c=" + scans_file("c", 3, 10, 1.7e9 + 200), "--wait", t=int(os.environ.get("WAIT", 20)))
    say("ingest:", r.returncode, "|", verdict())
    if r.returncode:
        show(cli("alerts", t=3))
        show(cli("keepers", "presume-lost", "k4", "--disks-are-intact", t=10))
        say(verdict())
    return r.returncode and "no alert is saved after the upgrade, though every keeper that has data is up"


main(body, os.environ["SEINE_0_4"])
