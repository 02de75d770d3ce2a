#!/usr/bin/env python3
"""A bundle sends one flow's packets over two tapped links in turn. No packet shows twice, but only the first tap's count.

An honest service, whose answers are 4 times its requests, is named as an `amplifier`. With `flood` a flood of 1,500 packets a second
is missed, and with `sampled` one of 2,000 that one tap shows whole, while another shows each 100th packet a little earlier.
0.7.0 is right in all three. The control has one tap."""

import sys

from lib.base import CONTROL, main
from lib.field_rig import OURS, addr, capture
from lib.local import meta
from lib.rules import detect


def body():
    taps, host, far = [capture("a"), capture("b")], addr("100.64.1.10"), addr("203.0.113.7")
    other, floods = taps[not CONTROL], bool({"flood", "sampled"} & {*sys.argv})
    for n in range(24000 if floods else 3000):
        link = other if n % 2 else taps[0]
        if "sampled" in sys.argv:
            taps[0].udp(n / 2000 + 1e-4, host, far, 40000, 7000, b"x" * 20)
            if n % 100 == 0 and not CONTROL:
                other.udp(n / 2000, host, far, 40000, 7000, b"x" * 20)
        elif floods:
            link.udp(n / 1500, host, far, 40000, 7000, b"x" * 20)
        else:
            link.udp(n / 100, far, host, 40000, 389, b"q" * 100)
            taps[0].udp(n / 100 + 0.001, host, far, 389, 40000, b"a" * 400)
    for tap in taps:
        tap.talk(50, far, host, 1234, 80, [])
    rules = {meta(it, "rule") for it in detect("-r", "a=" + taps[0].close(), "-r", "b=" + taps[1].close(), *OURS)}
    return rules != ({"flood_source"} if floods else set()) and f"the alerts are {sorted(rules)}"


main(body)
