#!/usr/bin/env python3
"""docs/alerts.md: the API answers 409 if `from` is past the end of the log. With a sound `mark` it answers 200 and hands the same
offset back, so the caller misses every alert up to there. With `control` the mark is `current`."""

from lib.base import CONTROL, main
from lib.clients import get, ingest, pcap, scans, up


def body():
    up("--shards", 16)
    assert ingest("-r", pcap("tap", scans(0, 10)), "--wait", quiet=True).returncode == 0
    mark = "current" if CONTROL else get("keeper-1", "/api/alerts")[1]["Seine-Log-Mark"]
    code, headers, _ = get("keeper-1", f"/api/alerts?from=1000&mark={mark}")
    return code != 409 and f"a log of 10 alerts answers {code}, with next offset {headers['Seine-Next-Offset']}"


main(body)
