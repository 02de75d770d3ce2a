#!/usr/bin/env python3
"""One keeper of three is dead, and the cluster works. After the documented upgrade from the last release, the other two never form a quorum.

With `control` $SEINE runs from the start, and the same steps are taken."""

import os
import signal
import time

from lib.base import CONTROL, P, T, say
from lib.local import parse, wait_for_taps
from lib.operator import (
    NEW,
    cli,
    end,
    ingest,
    init,
    install,
    keeper,
    main,
    ready,
    scanners,
    traffic,
    until,
    verdict,
    worker,
)
from lib.taps import tap


def is_named(scanner):
    return any(a["src_ip"] == scanner for a in parse(cli("alerts", t=3).stdout))


def body():
    tap("east", witness=False)
    init()
    for k in ("k1", "k2", "k3"):
        keeper(k)
    worker("w1")
    ready()
    ingest("in", "east", "--spool-dir", T + "/spool")
    wait_for_taps("east")
    traffic()
    end("k3")
    time.sleep(3)
    scanner = scanners[-1][1]
    assert until(lambda: is_named(scanner), 15), "two keepers should do"
    install(NEW)
    P["in"].send_signal(signal.SIGHUP)
    time.sleep(2)
    end("k1", "k2", sig=signal.SIGTERM)
    for k in ("k1", "k2"):
        keeper(k)
    time.sleep(1)
    scanner = scanners[-1][1]
    if not until(lambda: is_named(scanner), 30):
        say(verdict())
        return "no alert for 30 s after the switch"


main(body, NEW if CONTROL else os.environ["SEINE_FORMAT_7"])
