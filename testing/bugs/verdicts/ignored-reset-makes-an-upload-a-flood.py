#!/usr/bin/env python3
"""docs/built-in-rules.md: `flood_source` counts packets "that come to nothing".

A subscriber uploads at 3,000 segments a second, in a connection that began before the capture, and its peer acknowledges all of them.
One RST with a wrong number comes, which both ends ignore. The subscriber is named. 0.7.0 named nobody. The control has no RST.
With `abort` the RST is real, and ends an upload of 80,000 segments a second, of which 150 ms more are under way."""

import sys

from lib.base import CONTROL, main
from lib.field_rig import ACK, OURS, RST, addr, capture, named


def body():
    cap, host, peer = capture(), addr("100.64.1.25"), addr("203.0.113.9")
    aborts = "abort" in sys.argv and not CONTROL
    rate, seconds = (80000, 1.15) if "abort" in sys.argv else (3000, 10)
    for n in range(int(rate * seconds)):
        cap.tcp(n / rate, host, peer, 40000, 443, ACK, 101 + n * 100, 501, b"x" * 100)
        if n % 2 and not (aborts and n / rate > 0.999):
            cap.tcp(n / rate + 0.0001, peer, host, 443, 40000, ACK, 501, 201 + n * 100)
    if not CONTROL:
        cap.tcp(1, peer, host, 443, 40000, RST, 501 if aborts else 999_999_999)
    found = named(cap.close(), *OURS)
    return found and f"an honest upload is named: {found}"


main(body)
