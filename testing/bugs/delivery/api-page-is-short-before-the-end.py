#!/usr/bin/env python3
"""The API gives a short page before the log's end if `limit` is over 10,000, and abandoned waits keep it at 503.

`limit=20000` must give 400, or a page that is short only at the end. With `abandoned`, 16 clients ask with wait=60 and hang up; 5 s
later no read is under way, so the next must be answered. `control` asks for 10,000, and abandons nothing.
"""

import socket
import sys
import time

from lib.base import CONTROL, main
from lib.clients import get, ingest, pcap, saved, scans, up
from lib.local import N


def body():
    up()
    ingest("-r", pcap("a.pcap", scans(0, 11000, 0.001)), "--wait")
    total = len(saved())
    assert total > 10000
    if "abandoned" in sys.argv:
        for _ in range(0 if CONTROL else 16):
            with socket.create_connection(("127.0.0.1", int(N["keeper-1"]["http"].split(":")[1]))) as s:
                s.send(b"GET /api/alerts?from=%d&mark=current&wait=60 HTTP/1.1\r\nHost: localhost\r\n\r\n" % total)
                time.sleep(0.1)
        time.sleep(5)
        code, _, text = get("keeper-1", "/api/alerts?limit=1")
        return code != 200 and f"{code} {text.strip()}"
    limit = 10000 if CONTROL else 20000
    code, _, text = get("keeper-1", f"/api/alerts?limit={limit}")
    lines = text.count("\n")
    print(f"limit={limit}: {code}, {lines} lines of {total}")
    return (
        code == 200
        and lines < min(limit, total)
        and f"a page of {lines} for a limit of {limit}, with {total - lines} alerts after it"
    )


main(body)
