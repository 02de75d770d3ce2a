#!/usr/bin/env python3
"""A cluster has `--zones vlan`. A tap's ingress starts for the first time, with `--spool 8MiB`, while the keepers pause for 3 s.
The tap brings 45 Mbit/s. That must cost no frame. With `control` they do not pause, and `default` gives no `--spool`."""

import sys
import time

from lib.base import CONTROL, main
from lib.frames import scan, udp
from lib.live import await_sources, gaps, ingest, keepers, send, source, up
from lib.local import cli, meta, parse, sig, status
from lib.taps import counts, tap


def body():
    up("--zones", "vlan", workers=1)
    tap("east", witness=False)
    CONTROL or sig("STOP", *keepers())
    ingest("east", "east", ring=None, flags=[] if "default" in sys.argv else ["--spool", "8MiB"])
    began, load = time.time(), [udp("10.1.0.1", "10.2.0.1", 40000, 5004, b"x" * 1400)] * 400
    for n in range(30):
        send("east", load + scan(f"10.7.{n}.1"))
        time.sleep(max(0, began + n / 10 - time.time()))
    sig("CONT", *keepers())
    await_sources("east")
    time.sleep(6)
    count = counts(status(), ["east"])["east"]
    named = sum(meta(it, "rule") == "address_scan" for it in parse(cli("alerts").stdout))
    print(count, gaps(source("east")), named)
    return (count["refused"] or named < 30) and f"{count['refused']} frames are refused, and {named} of 30 scans named"


main(body)
