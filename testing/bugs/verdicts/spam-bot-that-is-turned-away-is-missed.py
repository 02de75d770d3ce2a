#!/usr/bin/env python3
"""docs/built-in-rules.md: `spam_bot` names a host that calls 50 mail servers in 30 minutes. A call counts once it has "lasted a minute".

A subscriber calls 500 servers in 50 s. Each turns it away after 2 s, as filters do to a listed address. It is never named, since only a
further call makes the rule judge. With `held` its calls are greeted and stay open. 0.7.0 named both. The control's servers refuse at once."""

import sys

from lib.base import CONTROL, main
from lib.field_rig import OURS, addr, capture, named

BOT, HELD = "100.64.1.25", "held" in sys.argv and not CONTROL


def body():
    cap, greeting = capture(), b"220 mx ESMTP\r\n" if HELD else b"554 5.7.1 Your address is listed\r\n"
    for n in range(500):
        server, lines = addr(f"198.{18 + n // 250}.{n % 250}.25"), [(False, greeting, 0 if CONTROL else 2)]
        cap.talk(n / 10, addr(BOT), server, 40000 + n, 25, lines, step=0.02, close=not HELD)
    for at in range(60, 900, 20):
        cap.talk(at, addr("198.51.100.1"), addr("100.64.0.9"), 40000 + at, 80, [])
    return ("spam_bot", BOT) not in {it[:2] for it in named(cap.close(), *OURS)} and "500 calls name nobody"


main(body)
