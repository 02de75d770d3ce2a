#!/usr/bin/env python3
"""docs/built-in-rules.md: `spam_bot` "waits until half of its calls have" had their chance to encrypt.

A server that only sends calls 300 servers at once. Nine in ten greet after 2 s and get their mail after STARTTLS. The others are down.
It is named, since the rule waits for half of its threshold, and not of the calls. In the control none is down."""

from lib.base import CONTROL, main
from lib.field_rig import OURS, SYN, addr, capture, mail_in_tls, named


def body():
    cap, sender = capture(), addr("100.64.1.25")
    for n in range(300):
        call = (n / 500, sender, addr(f"198.{18 + n // 250}.{n % 250}.25"), 40000 + n, 25)
        if n % 10 or CONTROL:
            cap.talk(*call, mail_in_tls(2), step=0.02)
        else:
            cap.tcp(*call, SYN, 100)
    found = named(cap.close(), *OURS)
    return found and f"a server that encrypts all its mail is named: {found}"


main(body)
