#!/usr/bin/env python3
"""Known: beside a live tap, the documented `tcpdump -U -w - | seine ingest -r -` loses the bursts of a quiet link as `late`.

Five scans, 2.2 s apart, pass the interface that tcpdump reads. All must be named. `control` has no live tap.
"""

import signal
import subprocess as sp
import time

from lib.base import CONTROL, D, S, log, main, spawn
from lib.clients import saved, scan, up
from lib.local import expect, wait_for_taps
from lib.taps import veth


def body():
    up()
    _east, west = veth("east"), veth("west")
    if not CONTROL:
        spawn("tap", S, "ingest", "--dir", D, "-i", "east", "--ring", "96MiB")
        wait_for_taps("east")
        expect("west")
    dump = spawn("dump", "tcpdump", "-Z", "root", "-i", "west", "-U", "-w", "-", stdout=sp.PIPE)
    pipe = spawn("pipe", S, "ingest", "--dir", D, "-r", "west=-", stdin=dump.stdout)
    time.sleep(3)
    for n in range(5):
        [west.send(f) for _, f in scan(0, n)]
        time.sleep(2.2)
    dump.send_signal(signal.SIGINT)
    pipe.wait(20)
    time.sleep(2)
    named = len(saved("--rule", "address_scan"))
    assert "150 packets captured" in log("dump")
    print(log("pipe").strip())
    return named < 5 and f"{named} of 5 scans are named"


main(body)
