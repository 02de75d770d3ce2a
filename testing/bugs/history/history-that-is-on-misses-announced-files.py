#!/usr/bin/env python3
"""docs/history.md: with the history on, each record is stored, or a gap is listed in its place.

Two files are announced, and `seine up --history 7d` then says "Ready". Both are ingested, one after the other.
With `control` the history is turned on before they are announced."""

from lib import base
from lib import history_rig as rig
from lib.base import CONTROL, must, say
from lib.local import cli


def body():
    rig.up("--tune", "archive_after_ms=500", "--shards", 16, *["--history", "7d"] * CONTROL)
    must(cli("expect", "east")), must(cli("expect", "west"))
    rig.up("--history", "7d")
    assert rig.history()["is_on"]
    must(cli("ingest", "-r", "east=" + rig.visits("east", 1, 500, rig.T0)))
    rig.ingest(rig.visits("west", 2, 500, rig.T0), name="west")
    rig.stored(1000, t=10)
    answer = rig.flows()
    say(answer.text, rig.problems())
    return answer.records.total() != 1000 and f"{answer.records.total()} of 1,000 records are stored"


base.main(body)
