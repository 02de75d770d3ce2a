#!/usr/bin/env python3
"""After retention has left a gap, an empty rotated file makes the forwarder repeat alerts, or erase those that it has written.

logrotate has Debian's defaults, so it also rotates an empty file. The cluster keeps 200 alerts. The forwarder is stopped over
one rotation of its empty file, and retention passes it. It says so and goes on, which is right. From then on a rotation writes
all kept alerts again (default), and a restart cuts eve.json to nothing, with the alerts that the cluster no longer has (`restart`).
`control` adds `notifempty`.
"""

import collections
import sys
import time

from lib.base import CONTROL, log, main
from lib.clients import forward, forwarded, ingest, offset, pcap, rotate, saved, scans, spans, until, up

OPTIONS = ["compress", "delaycompress"] + ["notifempty"] * CONTROL


def feed(n):
    assert ingest("-r", "east=" + pcap("in.pcap", scans(n * 1000, 150)), "--wait", quiet=True).returncode == 0
    return status_len()


def status_len():
    return offset(saved()[-1]) + 1


def caught_up(end):
    assert until(lambda: any(end - 1 in o for o in forwarded().values())), log("forward")
    time.sleep(1)


def body():
    up("--retain-alerts", 200)
    p = forward()
    caught_up(feed(0))
    rotate(*OPTIONS)
    time.sleep(1)
    p.terminate()
    p.wait()
    rotate(*OPTIONS)
    for n in range(1, 5):
        end = feed(n)
    p = forward()
    caught_up(end)
    for n in range(5, 9):
        caught_up(feed(n))
    before = forwarded()
    print("before:", spans(before))
    if "restart" in sys.argv:
        p.terminate()
        p.wait()
        p = forward()
    else:
        rotate(*OPTIONS)
    time.sleep(2)
    caught_up(feed(9))
    after = forwarded()
    print("after: ", spans(after))
    had, has = (collections.Counter(o for f in files.values() for o in f) for files in (before, after))
    lost, twice = len(set(had) - set(has)), sum(n > 1 for n in has.values())
    return (lost or twice) and f"{lost} forwarded alerts were erased, and {twice} are in the files twice"


main(body)
