#!/usr/bin/env python3
"""A running forwarder goes on with another cluster's log at the old offset, and silently skips that log's first alerts.

The cluster is stopped, its data folder is deleted, and it is started afresh at the same addresses. The forwarder, which waits
through outages, must stop for "another cluster's alerts" (or forward all of the new log). `control` restarts the forwarder in between.
"""

import shutil
import time

from lib.base import CONTROL, D, log, main
from lib.clients import EVE, forward, forwarded, ingest, pcap, saved, scans, spans, until, up
from lib.local import cli, key, parse


def feed(n, count):
    assert ingest("-r", "east=" + pcap("in.pcap", scans(n * 1000, count)), "--wait", quiet=True).returncode == 0
    return saved()


def body():
    up()
    p = forward()
    old = feed(0, 150)
    assert until(lambda: len(forwarded().get("eve.json", [])) == len(old))
    assert cli("down").returncode == 0
    shutil.rmtree(D + "/data")
    up()
    if CONTROL:
        p.terminate()
        p.wait()
        p = forward()
    feed(1, 100)
    time.sleep(3)
    new = feed(2, 100)
    time.sleep(5)
    has = {key(a) for a in parse(open(EVE).read())}
    missing = [a for a in new if key(a) not in has]
    print(
        f"old log {len(old)}, new log {len(new)}, file {spans(forwarded())}, forwarder's exit {p.poll()}, its log:\n{log('forward')}"
    )
    return (
        p.poll() is None
        and missing
        and f"the forwarder runs on, and has skipped {len(missing)} of the new log's {len(new)} alerts"
    )


main(body)
