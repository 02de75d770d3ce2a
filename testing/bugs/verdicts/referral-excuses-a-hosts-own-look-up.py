#!/usr/bin/env python3
"""A subscriber with no clients resolves a listed name by itself (`dig +trace`, a stub with its own iterator). Nobody is named.

The TLD's referral names ns1 of the listed domain, as most do, and that excuses the very query that it answers.
With `alias` the bot asks its master's server, which answers with a CNAME in the same domain.
The control's name server and alias lie in an unlisted domain. 0.7.0 names the host in all of them."""

import sys

from lib.base import CONTROL, main
from lib.field_rig import OURS, addr, capture, datagram, feed, labels, named, query, record, response

HOST, NAME = "100.64.1.10", "c2.evil.example"


def body():
    cap, host = capture(), addr(HOST)
    zone = "hoster.example" if CONTROL else "evil.example"
    steps = [
        ("192.0.2.1", [], [record("evil.example", 2, labels("ns1." + zone))], 0x8000),
        ("192.0.2.2", [record(NAME, 1, addr("203.0.113.80"))], [], 0x8400),
    ]
    if "alias" in sys.argv:
        steps = [("192.0.2.2", [record(NAME, 5, labels("www." + zone))], [], 0x8400)]
    for second in range(0, 600, 60):
        for n, (server, answers, authority, flags) in enumerate(steps):
            at, port = second + n * 0.03, 50000 + second + n
            datagram(cap, at, host, addr(server), port, 53, query(n, NAME, recursive=False))
            datagram(cap, at + 0.02, addr(server), host, 53, port, response(n, NAME, answers, authority, flags=flags))
    found = named(cap.close(), *OURS, *feed("evil.example"))
    return HOST not in {it[1] for it in found} and "ten look-ups of a listed name, and the host is not named"


main(body)
