#!/usr/bin/env python3
"""On a cluster whose rules hold a long list, as of known bad addresses, changing any setting stalls every alert for seconds.

The rules are the built-in ones and one with 600,000 addresses, in force from the start. No fault. `rules apply --set` changes one
threshold of an unrelated rule. Every scanner must be named within 2 s, with 0.5 s of slack. With `control` the list has 600.
"""

import time

from lib.base import CONTROL, T, main, stop
from lib.live import at, await_sources, delays, ingest, scans, traffic, up
from lib.local import cli, follow
from lib.taps import tap


def body():
    listed = ",\n".join(f"{11 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.7" for n in range(600 if CONTROL else 600_000))
    rule = "rule known_bad { on flow_started { if server in bad { alert client, server } } }"
    open(T + "/site.seine", "w").write(f"use builtin\nconst bad = [{listed}]\n{rule}\n")
    up("--rules", T + "/site.seine")
    tap("east", witness=False)
    follow()
    ingest("ingress", "east")
    await_sources("east")
    time.sleep(4)
    traffic("east", every=0.2)
    at(3)
    assert max(d for _, d in delays()) < 2.2, "late before the trigger"
    r = cli("rules", "apply", "--set", "nxdomain_burst.threshold=60")
    assert r.returncode == 0, r.stderr
    time.sleep(3)
    stop.set()
    end = time.time() + 30
    while len(delays()) < len(scans) and time.time() < end:
        time.sleep(0.5)
    worst = max(d for _, d in delays())
    print("slowest alert:", worst, "s after its packets")
    return worst > 2.5 and f"alerts were {worst} s late"


main(body)
