#!/usr/bin/env python3
"""0.4.0 is moving a group onto k4, which it cannot reach and which then dies. The upgrade goes on without k4. Then the three keepers that hold all data
restart once more, and must go on again. With `control` they do not restart. With `early` one of them has also restarted before the others were up."""

import os
import sys
import time

from lib.base import CONTROL, D, must, say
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
    rule = "add rule inet t c ip daddr 127.0.0.4 tcp dport 7400 drop"
    must(sh("nft", "add table inet t; add chain inet t c { type filter hook input priority 0; }; " + rule))
    keeper("k4")
    assert until(lambda: any("k4" in g["members"] for g in status()["groups"]), 15), verdict()
    time.sleep(2)
    must(cli("ingest", "-r", "b=" + scans_file("b", 2, 10, 1.7e9 + 100), "--wait"))
    say(len(alerts()), "alerts; moving:", [g["name"] for g in status()["groups"] if g["rebuilding"]], verdict())
    end(*running, "k4", "w1")
    install(NEW)
    if "early" in sys.argv:
        keeper("k1")
        time.sleep(2)
        end("k1")
    [keeper(k) for k in running]
    worker("w1")
    must(cli("ingest", "-r", "u=" + scans_file("u", 4, 10, 1.7e9 + 150), "--wait"))
    if not CONTROL:
        end(*running)
        [keeper(k) for k in running]
    r = cli("ingest", "-r", "c=" + scans_file("c", 3, 10, 1.7e9 + 200), "--wait", t=20)
    say("ingest:", r.returncode, "|", verdict())
    if r.returncode:
        show(cli("alerts", t=3))
        show(cli("keepers", "presume-lost", "k4", "--disks-are-intact", t=10))
        say(verdict())
    return r.returncode and "no alert is saved after the restart, though every keeper that has data is up"


main(body, os.environ["SEINE_0_4"])
