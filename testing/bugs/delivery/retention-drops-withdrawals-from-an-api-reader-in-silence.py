#!/usr/bin/env python3
"""An API reader has read provisional alerts, and is then away for a while. They are withdrawn, and retention passes the withdrawals.
Its cursor must then give them, or say that some are lost. With `control` there is no retention."""

import signal
import time

from lib.base import CONTROL, P, main, say, until
from lib.clients import get
from lib.frames import frame, scan
from lib.live import await_sources, ingest, send, up
from lib.local import cli, key, parse, status
from lib.taps import tap

SERVERS = [f"10.201.{n}.9" for n in range(30)]


def connect(client, first, rest):
    """The SYNs pass one tap, and the rest of the handshakes that or another."""
    send(first, [frame(client, s, 41000, 22, 2) for s in SERVERS])
    time.sleep(0.02)
    send(
        rest,
        [f for s in SERVERS for f in (frame(s, client, 22, 41000, 18, 5, 2), frame(client, s, 41000, 22, 16, 2, 6))],
    )


def body():
    up("--keepers", 1, *([] if CONTROL else ["--retain-alerts", 20]))
    tap("east", "west", witness=False)
    [ingest(n, n) for n in ("east", "west")]
    await_sources("east", "west")
    for n in range(40):
        connect(f"10.20.0.{n + 1}", "east", "east"), connect(f"10.21.0.{n + 1}", "west", "west")
        time.sleep(0.1)
    P["west"].send_signal(signal.SIGSTOP)
    time.sleep(2)
    [connect(f"10.22.0.{n + 1}", "east", "west") for n in range(5)]
    assert until(lambda: len(parse(get("keeper-1", "/api/provisional")[2])) >= 5, 30, 0.2), "no provisional alerts"
    _, head, text = get("keeper-1", "/api/provisional")
    told, cursor, usual = {*map(key, parse(text))}, head["Seine-Cursor"], {*head}
    P["west"].send_signal(signal.SIGCONT)
    assert until(lambda: not get("keeper-1", "/api/provisional")[2], 90, 0.2), "they stay open"
    assert not told & {*map(key, parse(cli("alerts").stdout))}, "they were confirmed"
    for n in range(60):
        send("east", scan(f"10.30.0.{n + 1}"))
        time.sleep(0.1)
    assert until(lambda: status()["alerts"] >= 60, 30, 0.2)
    code, head, text = get("keeper-1", f"/api/provisional?cursor={cursor}")
    say(code, dict(head))
    if code != 200 or {*head} - usual - {"Content-Length", "Transfer-Encoding", "content-length"}:
        return None
    left = told - {key(a) for a in parse(text) if "withdrawn" in a["alert"]["metadata"]}
    return left and f"{len(left)} of {len(told)} withdrawals are left out, with a plain 200"


main(body)
