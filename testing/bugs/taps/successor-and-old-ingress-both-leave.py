#!/usr/bin/env python3
"""docs/upgrading.md: an upgrade loses no frame, and a node that crashes before the switch is only refused until then.

After the install, k3 crashes and comes back with the new build. The ingress is reloaded, and the keepers are restarted, which takes them 2 to 7 s.
The successor takes the old ingress for its own successor, so both leave, and the tap is not watched. An ingress that exits is started again
after 1 s, as by its unit. With `control` k3 does not crash."""

import os
import signal
import threading
import time

from lib.base import CONTROL, D, P, log, must, say, stop
from lib.local import wait_for_taps
from lib.operator import NEW, cli, end, finish, ingest, init, install, keeper, main, ready, sh, traffic, until, worker
from lib.taps import tap

ACCESS = D + "/access/ingress"


def unit():
    while not stop.wait(0.1):
        P["ingress"].poll()
        if "ingest" not in sh("sh", "-c", "cat /proc/[0-9]*/cmdline | tr '\\0' '\\n' | grep -x 'inges[t]'").stdout:
            say("no ingress runs")
            time.sleep(1)
            ingest("ingress", d=ACCESS)


def body():
    tap("east")
    init(3)
    [keeper(k) for k in ("k1", "k2", "k3")]
    worker("w1")
    ready()
    ingest("ingress", d=ACCESS)
    time.sleep(2)
    wait_for_taps("east")
    threading.Thread(target=unit, daemon=True).start()
    traffic(every=0.1, slow=False)
    install(NEW)
    if not CONTROL:
        end("k3")
        keeper("k3")
    time.sleep(3)
    P["ingress"].send_signal(signal.SIGHUP)
    assert until(lambda: "is capturing" in log("ingress"), 10)
    end("k1", "k3")
    time.sleep(1.5)
    end("k2")
    [keeper(k) for k in ("k1", "k3")]
    time.sleep(5)
    keeper("k2")
    must(cli("keepers", "wait"))
    time.sleep(3)
    missing, _, count = finish(4, only={"address_scan"})
    say([line for line in log("ingress").splitlines() if "ran for" in line or "successor" in line])
    lost = count["east"]["sent"] - count["east"]["accepted"]
    return lost and f"{lost} frames and {len(missing)} alerts are lost"


main(body, os.environ["SEINE_FORMAT_7"])
