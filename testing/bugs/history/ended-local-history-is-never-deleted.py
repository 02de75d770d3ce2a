#!/usr/bin/env python3
"""docs/history.md: the history is personal data, and records are deleted so long after they were stored.

A local cluster has `--history 10s`, and is ended by the manual's `seine up --history off`. Its records must still go,
or the command must say that they stay. With `control` it is ended by `seine archive --off`."""

from lib import base
from lib import history_rig as rig
from lib.base import CONTROL, D, must, say, until
from lib.local import cli


def body():
    rig.up("--history", "10s", "--tune", "archive_after_ms=500", "--shards", 16)
    rig.ingest(rig.visits("a", 1, 500, rig.T0))
    assert rig.stored(500, t=8)
    said = must(cli("archive", "--off") if CONTROL else cli("up", "--history", "off")).stderr
    say(said)
    if not until(lambda: not rig.files(D + "/history"), 30, 1) and D + "/history" not in said:
        return f"{rig.flows(place=D + '/history').records.total()} records stay for good, and nothing says so"


base.main(body)
