#!/usr/bin/env python3
"""docs/searching-history.md: the coverage is the share of the span "which the history reaches and no gap touches", so that "nobody" means nobody.

A cluster reads Monday, is backed up, reads Tuesday, and is restored. Tuesday is read again, and is rightly not stored twice. Then `--keep`
deletes the lost cluster's files. A search of Tuesday must find its records, or not claim to cover it. With `control` the lost cluster never
read Tuesday."""

import time

from lib.base import CONTROL, P, T, main, must, say, until
from lib.history_rig import T0, archiver, files, flows, history, ingest, iso, stored, up, visits
from lib.local import cli

R = T + "/restored"


def body():
    monday, tuesday = visits("monday", 1, 300, T0), visits("tuesday", 2, 500, T0 + 40)
    up("--shards", 16, "--tune", "archive_after_ms=1000")
    archiver("a1")
    ingest(monday)
    must(cli("backup", "--to", T + "/backup"))
    CONTROL or ingest(tuesday)
    assert stored(300 if CONTROL else 800)
    must(cli("down"))
    P["a1"].kill()
    must(cli("restore", "--from", T + "/backup", "--workers", 2, "--memory", "1GiB", d=R))
    archiver("a1", d=R)
    ingest(tuesday, d=R)
    assert until(lambda: (history(R).get("stored_ns") or 0) >= (T0 + 90) * 10**9, 40, 0.5)
    P["a1"].kill(), time.sleep(5)
    archiver("a2", d=R, keep="2s")
    assert until(lambda: not files(), 30, 0.5)
    got = flows("--since", iso(T0 + 45), "--until", iso(T0 + 85), d=R)
    say(got.text)
    return got.share and not got.records and f"no record is found, and the coverage is {got.share}%"


main(body)
