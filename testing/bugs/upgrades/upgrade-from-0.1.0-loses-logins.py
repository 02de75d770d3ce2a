#!/usr/bin/env python3
"""A cluster of 0.1.0 ($SEINE_0_1) is killed amid 100 failed logins on ports 21, 80, 8000 and 8080, whose small segments overlap and come out of
order. After the upgrade, logins are missing that both builds' `detect` find. With `control`, the build does not change."""

import os
import sys
import time

from lib import base
from lib.base import D, S, T, main, sh, spawn
from lib.known import sig, up
from lib.local import N, cli, key, parse

HERE = os.path.dirname(os.path.abspath(__file__))


def body():
    open(f"{T}/r.seine", "w").write("rule every { on login_failed { alert client, client_port } }")
    taps = [w for i in range(4) for w in ("-r", f"tap{i}={HERE}/split-logins/tap{i}.pcap.gz")]
    old = S if "control" in sys.argv else os.environ["SEINE_0_1"]
    want = [set(map(key, parse(sh(p, "detect", *taps, "--rules", f"{T}/r.seine").stdout))) for p in (old, S)]
    assert want[0] == want[1] and len(want[0]) == 100, want
    base.S = old
    up("--rules", f"{T}/r.seine")
    feeder = spawn("ingest", old, "ingest", "--dir", D, *taps, "--pace", "realtime")
    time.sleep(34)
    feeder.kill()
    sig("KILL", *N)
    time.sleep(1)
    base.S = S
    assert cli("up").returncode == 0 and cli("ingest", *taps, "--wait").returncode == 0
    missing = sorted(want[1] - set(map(key, parse(cli("alerts").stdout))))
    return missing and f"{len(missing)} of 100 are missing: {[k[1] for k in missing]}"


main(body)
