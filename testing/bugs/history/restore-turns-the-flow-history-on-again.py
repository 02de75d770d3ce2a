#!/usr/bin/env python3
"""docs/history.md: once an operator has turned the history off, "only `--on` or `seine up --history` turns it on again".

The history is turned off, and its archiver runs on to delete old records. The cluster is backed up, lost and restored, and the archiver
starts as before. No new flow may be recorded. With `control` the same cluster is started again instead."""

from lib.base import CONTROL, D, P, T, main, must, say
from lib.history_rig import T0, archiver, flows, history, ingest, stored, up, visits
from lib.local import cli


def body():
    up("--shards", 16, "--tune", "archive_after_ms=1000")
    archiver("a1")
    ingest(visits("monday", 1, 300, T0))
    assert stored(300)
    must(cli("archive", "--off"))
    must(cli("backup", "--to", T + "/backup"))
    must(cli("down"))
    P["a1"].kill()
    d = D if CONTROL else T + "/restored"
    say(
        must(
            cli("up") if CONTROL else cli("restore", "--from", T + "/backup", "--workers", 2, "--memory", "1GiB", d=d)
        ).stderr
    )
    archiver("a1", d=d)
    ingest(visits("tuesday", 2, 500, T0 + 40), d=d)
    stored(800, t=10, d=d)
    new, is_on = flows("--host", "10.2.0.0/16", d=d).records.total(), history(d)["is_on"]
    return (is_on or new) and f"the history is on: {is_on}; new records: {new}"


main(body)
