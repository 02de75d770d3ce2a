#!/usr/bin/env python3
"""docs/built-in-rules.md: "A host that speaks first from port 161 or a high one is an amplifier only for three or more requests that are alike."

Memcached answers 1,500 equal requests, each from a new port, with 2 MB in 30 s. The answers' tap stamps 2 ms early. It is not named,
since each answer asks for three requests anew. In the control the answers are stamped after their requests."""

from lib.base import CONTROL, main
from lib.field_rig import OURS, addr, capture, datagram, named

HEAD = b"\0\1\0\0\0\1\0\0"


def body():
    cap, host, victim = capture(), addr("100.64.1.25"), addr("203.0.113.9")
    for n in range(1500):
        at, port = 1 + n / 50, 20000 + n
        datagram(cap, at, victim, host, port, 11211, HEAD + b"stats\r\n")
        datagram(cap, at + (0.001 if CONTROL else -0.002), host, victim, 11211, port, HEAD + b"STAT x 1\r\n" * 130)
    return not named(cap.close(), *OURS) and "an amplifier of 2 MB in 30 s is not named"


main(body)
