#!/usr/bin/env python3
"""An empty file beside eve.json makes the forwarder ignore its state file and write a whole period's alerts again.

docs/alerts.md: without the rotated files "the forwarder goes on from its state file". Here it is stopped cleanly, and logrotate
(Debian's defaults: rotate 4, create, ifempty) runs five times, so the last full file has been shipped and deleted and only empty
ones are left. It then writes all of that file's alerts again.
`control` deletes the empty ones too.
"""

import glob
import os
import time

from lib.base import CONTROL, log, main
from lib.clients import EVE, forward, forwarded, ingest, pcap, rotate, saved, scans, spans, until, up


def feed(n):
    assert ingest("-r", "east=" + pcap("in.pcap", scans(n * 1000, 150)), "--wait", quiet=True).returncode == 0
    return len(saved())


def caught_up(end):
    assert until(lambda: end - 1 in forwarded().get("eve.json", [])), log("forward")
    time.sleep(1)


def body():
    up()
    p = forward()
    shipped = feed(0)
    caught_up(shipped)
    p.terminate()
    p.wait()
    for _ in range(5):
        rotate("compress", "delaycompress")
    if CONTROL:
        [os.unlink(f) for f in glob.glob(EVE + ".*")]
    print("before:", spans(forwarded()))
    forward()
    caught_up(feed(1))
    print("after: ", spans(forwarded()))
    again = [o for o in forwarded()["eve.json"] if o < shipped]
    return again and f"{len(again)} alerts were forwarded a second time"


main(body)
