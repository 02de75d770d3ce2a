#!/usr/bin/env python3
"""Bytes that wait for their 5 s when the input ends are never read, and no count says so.

The capture is a client's side of one request, with checksums left to the card, as `tcpdump dst port 80` gives it on that client.
With `hole`, a segment before the request was missed. In `control` an unrelated frame follows 10 s later.
"""

import sys

from lib.base import CONTROL, S, T, main, sh
from lib.clients import T0, pcap
from lib.frames import frame, udp


def body():
    start = 102 if "hole" in sys.argv else 2
    request = b"GET /../../etc/passwd HTTP/1.1\r\nHost: a\r\n\r\n"
    talk = [(2, 1, b""), (16, 2, b""), (24, start, request), (17, start + len(request), b"")]
    sent = [(T0 + i / 100, frame("10.0.0.1", "10.0.0.2", 4000, 80, f, n, 7, b)) for i, (f, n, b) in enumerate(talk)]
    sent += [(T0 + 10, udp("10.0.0.3", "10.0.0.4", 4000, 9))] * CONTROL
    rules = 'use builtin rule passwd { on stream "etc/passwd" from client port 80 { alert client } }'
    open(T + "/r.seine", "w").write(rules)
    r = sh(S, "detect", "-r", pcap("a.pcap", sent), "--rules", T + "/r.seine")
    assert r.returncode == 0, r.stderr
    return not r.stdout and r.stderr


main(body)
