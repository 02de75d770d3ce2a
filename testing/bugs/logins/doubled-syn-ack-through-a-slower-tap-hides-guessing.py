#!/usr/bin/env python3
"""Short connections go unread if the servers' tap is 5 ms behind the clients' and its mirror shows each frame twice.

The client's whole side, with its FIN, is stamped before the SYN-ACK. The SYN-ACK's copy then starts a new flow, which drops the request.
So 40 HTTP guesses name nobody. In `control` each frame comes once.
"""

from base64 import b64encode

from lib.base import CONTROL, main
from lib.clients import T0, detect, ingest, pcap, saved, up
from lib.frames import frame
from lib.local import meta

REFUSAL = b"HTTP/1.1 401 Unauthorized\r\nWWW-Authenticate: Basic realm=x\r\nContent-Length: 0\r\n\r\n"


def body():
    taps = {True: [], False: []}
    for n in range(40):
        request = b"GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Basic %s\r\n\r\n" % b64encode(b"root:guess%d" % n)
        steps = [(True, 2, b""), (False, 18, b""), (True, 16, b""), (True, 24, request), (False, 24, REFUSAL)]
        steps += [(True, 17, b""), (False, 17, b""), (True, 16, b"")]
        seq, port = {True: 1000, False: 9000}, 40000 + n
        for i, (is_client, flags, data) in enumerate(steps):
            ends = ("10.1.0.1", "10.9.9.9", port, 80) if is_client else ("10.9.9.9", "10.1.0.1", 80, port)
            sent = frame(*ends, flags, seq[is_client], seq[not is_client] if i else 0, data)
            t = T0 + n + i * 0.0002 + (0 if is_client else 0.005)
            taps[is_client] += [(t, sent), (t + 0.00001, sent)][: 1 if CONTROL or is_client else 2]
            seq[is_client] += len(data) + (flags & 3 != 0)
    sources = ["-r", pcap("clients.pcap", taps[True]), "-r", pcap("servers.pcap", taps[False])]
    up()
    assert ingest(*sources, "--wait").returncode == 0
    named = [[meta(a, "rule") for a in alerts] for alerts in (detect(*sources), saved())]
    print(named)
    return not all("password_guessing" in rules for rules in named) and "40 refused guesses name nobody"


main(body)
