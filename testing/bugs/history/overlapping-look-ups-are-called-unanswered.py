#!/usr/bin/env python3
"""docs/searching-history.md: a hunt counts a host's answered flows, and `--answered` keeps those.

Ten hosts each ask for two names from one socket before the first answer comes, as a forwarding resolver does. All are answered.
With `control` the second query follows the first answer."""

import json

from lib import base
from lib import history_rig as rig
from lib.base import CONTROL, T, must, say
from lib.local import cli


def body():
    rig.up("--history", "1d", "--tune", "archive_after_ms=500", "--shards", 16)
    timed = []
    for i in range(10):
        at = rig.T0 + i + 0.095
        timed += rig.look_up(at, f"10.1.0.{1 + i}", "evil.example", "192.0.2.7")
        timed += rig.look_up(at + (0.02 if CONTROL else 0.007), f"10.1.0.{1 + i}", "good.example", "192.0.2.8")
    rig.ingest(rig.pcap(T + "/a.pcap", sorted(timed, key=lambda it: it[0])))
    assert rig.stored(20, t=20)
    say(cli("flows", "--host", "10.1.0.1").stdout)
    open(T + "/feed", "w").write("evil.example\n")
    found = json.loads(must(cli("hunt", T + "/feed", "--answered", "--json")).stdout)
    return len(found) != 10 and f"the hunt finds {len(found)} of 10 hosts whose look-up was answered"


base.main(body)
