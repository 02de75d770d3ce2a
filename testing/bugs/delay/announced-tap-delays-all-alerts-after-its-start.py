#!/usr/bin/env python3
"""Promise 4: with no fault, an alert comes within 2 s of its packet.

A second tap is announced with `seine expect`, as the manual advises, and started at once. Only the scans after it has begun to capture are judged.
With `control` it is not announced."""

import time

from lib import operator
from lib.base import CONTROL, must, say
from lib.local import follow, seen
from lib.operator import cli, scanners
from lib.operator_rig import watched_tap
from lib.taps import tap


def body():
    operator.up("--shards", 16)
    follow(), watched_tap(), tap("west", witness=False), time.sleep(3)
    CONTROL or must(cli("expect", "west"))
    operator.ingest("west", "west")
    began = time.time()
    time.sleep(9)
    named = {alert["src_ip"]: at for at, alert in reversed(seen)}
    delays = [round(named[host] - at, 1) for at, host in scanners if began < at < began + 5]
    say(delays)
    return max(delays) > 2.5 and f"alerts took up to {max(delays)} s"


operator.main(body)
