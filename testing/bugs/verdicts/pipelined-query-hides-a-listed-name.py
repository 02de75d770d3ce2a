#!/usr/bin/env python3
"""A host asks for three listed names in one TCP segment, without recursion. Only the last is named, and 0.7.0 names all.

`put_off[flow, time]` holds one query. With `resolver` the queries are recursive and the host has once answered DNS.
The control sends each query in a segment of its own."""

import sys

from lib.base import CONTROL, main
from lib.field_rig import OURS, addr, capture, datagram, feed, named, query, record, response

NAMES = ["a.example", "b.example", "c.example"]


def body():
    cap, host, is_resolver = capture(), addr("100.64.1.10"), "resolver" in sys.argv
    if is_resolver:
        datagram(cap, 0, addr("100.64.1.11"), host, 40000, 53, query(1, "x.test"))
        datagram(
            cap, 0.01, host, addr("100.64.1.11"), 53, 40000, response(1, "x.test", [record("x.test", 1, b"\1" * 4)])
        )
    queries = [len(it).to_bytes(2, "big") + it for it in (query(7, name, recursive=is_resolver) for name in NAMES)]
    cap.talk(
        5, host, addr("192.0.2.2"), 40000, 53, [(True, it) for it in (queries if CONTROL else [b"".join(queries)])]
    )
    cap.talk(20, host, addr("192.0.2.3"), 40001, 80, [])
    found = named(cap.close(), *OURS, *feed(*NAMES))
    return (missed := [it for it in NAMES if not any(it in a[2] for a in found)]) and f"no alert for {missed}"


main(body)
