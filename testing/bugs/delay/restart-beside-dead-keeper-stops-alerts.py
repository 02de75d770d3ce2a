#!/usr/bin/env python3
"""One of three keepers is dead, and another restarts with its disk intact. Two of three are up, but no alert is saved until
the third is back. With `control`, the first returns before the second restarts."""

import time

from lib.base import CONTROL, T, main
from lib.core import cli, scan, sig, up
from lib.frames import pcap
from lib.local import start


def body():
    up("--workers", 1)
    sig("KILL", "keeper-3")
    if CONTROL:
        start("keeper-3")
        time.sleep(2)
        assert cli("keepers", "wait").returncode == 0
    sig("KILL", "keeper-2")
    start("keeper-2")
    capture = pcap(T + "/scan.pcap", [(1_790_000_000 + 5 * k, f) for k in (0, 1) for f in scan(f"10.1.0.{k + 1}")])
    r = cli("ingest", "-r", capture, "--wait", t=16)
    assert r.returncode in (0, 124), r.stderr
    return r.returncode and "no alert was saved in 16 s"


main(body)
