#!/usr/bin/env python3
"""On a cluster whose rules hold a few hundred patterns, changing any setting stalls every alert for seconds.

The rules are the built-in ones and 300 patterns on web requests, in force from the start. No fault. `rules apply --set` changes one
threshold of an unrelated rule. Every scanner must be named within 2 s, with 1 s of slack. `control` applies nothing.
With `restart`, the setting is changed eight times while no traffic runs; then the keepers are killed and started again, and the alerts
must be in time again within 15 s. Its `control` changes nothing before the kill.
"""

import os
import random
import sys
import time

from lib.base import CONTROL, T, main, stop
from lib.live import at, await_sources, delays, finish, ingest, keepers, scans, traffic, up
from lib.local import cli, follow, sig, start
from lib.taps import tap


def rules(count):
    R = random.Random(1)

    def word(k):
        return "".join(R.choice("abcdefghijklmnopqrstuvwxyz") for _ in range(k))

    def each(i):
        return f'rule p{i} {{ on stream r"(?i)(GET|POST) /{word(8)}[^\\r\\n]{{0,20}}{word(5)}=" from client port [80, 8080] {{ alert client }} }}\n'

    open(T + "/site.seine", "w").write("use builtin\n" + "".join(map(each, range(count))))
    return ["--rules", T + "/site.seine"]


def change(n):
    if not CONTROL:
        r = cli("rules", "apply", "--set", f"nxdomain_burst.threshold={60 + n}")
        assert r.returncode == 0, r.stderr


def body():
    up(*rules(int(os.environ.get("PATTERNS", 300))))
    restarts = "restart" in sys.argv
    for n in range(8 * restarts):
        change(n)
    tap("east")
    follow()
    ingest("ingress", "east")
    await_sources("east")
    time.sleep(4)
    traffic("east", every=0.2)
    at(3)
    assert max(d for _, d in delays()) < 2.2, "late before the trigger"
    if restarts:
        sig("KILL", *keepers())
        time.sleep(0.3)
        start(*keepers())
    else:
        change(0)
    time.sleep(8)
    stop.set()
    end = time.time() + 90
    while len(delays()) < len(scans) and time.time() < end:
        time.sleep(0.5)
    missing, extra, _ = finish(1)
    worst = max(d for _, d in delays())
    print("slowest alert:", worst, "s after its packets")
    return (missing or worst > (15 if restarts else 3)) and f"alerts {worst} s late, {len(missing)} missing"


main(body)
