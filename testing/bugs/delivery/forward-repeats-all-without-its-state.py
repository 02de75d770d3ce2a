#!/usr/bin/env python3
"""Without its hidden state, the forwarder ignores the rotated files beside it and writes the whole log again.

It is stopped, logrotate runs, and the logs move to another disk with `mv old/* new/`, which leaves the dot folder behind.
0.4.0 went on where eve.json.1 ends. `control` moves the hidden folder too.
"""

import os

from lib.base import CONTROL, T, main, sh
from lib.clients import EVE, forwarded, ingest, pcap, rotate, saved, scans, spans, up
from lib.local import cli


def feed_and_forward(n):
    assert ingest("-r", "east=" + pcap("in.pcap", scans(n * 1000, 50)), "--wait", quiet=True).returncode == 0
    return cli("forward", "--to", EVE, "--once")


def body():
    up()
    assert feed_and_forward(0).returncode == 0
    rotate("compress", "delaycompress")
    os.rename(T + "/log", T + "/old")
    os.mkdir(T + "/log")
    assert sh("sh", "-c", f"mv {T}/old/* {T + '/old/.eve*' if CONTROL else ''} {T}/log/").returncode == 0
    r = feed_and_forward(1)
    got = sum(forwarded().values(), [])
    print(f"exit {r.returncode}, log {len(saved())}, files {spans(forwarded())}")
    return len(got) != len(set(got)) and f"{len(got) - len(set(got))} alerts are in the files twice"


main(body)
