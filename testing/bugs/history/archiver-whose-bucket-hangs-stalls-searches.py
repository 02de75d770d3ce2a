#!/usr/bin/env python3
"""docs/history.md: if an archiver fails, searches go to the others.

The bucket stops answering one of two idle archivers, which has yet to notice. Each of six searches must still end in time."""

import threading

from lib.base import main
from lib.history_rig import T0, archiver, bucket, flows, ingest, proxy, stored, up, visits

flowing = threading.Event()


def body():
    direct = bucket()
    flowing.set()
    up("--shards", 16, "--tune", "archive_after_ms=1000")
    archiver("a1", to="s3://history/site", env=proxy(lambda call: flowing.wait() and call.forward()))
    archiver("a2", to="s3://history/site", env=direct)
    ingest(visits("day", 1, 500, T0))
    assert stored(500)
    flowing.clear()
    failed = [it for it in (flows(t=60) for _ in range(6)) if it.code or it.records.total() != 500]
    return failed and f"{len(failed)} of 6 searches fail: {failed[0].text}"


main(body)
