#!/usr/bin/env python3
"""docs/built-in-rules.md: ICMP's errors count for `flood_source` "where the other side has sent nothing, and tries nothing".

A stranger floods a subscriber with 6,000 datagrams a second. The operator's firewall rejects each with "administratively prohibited", from its
own address, and is named for flooding the attacker. 0.7.0 named nobody. In the control the errors come from the subscriber's address."""

from lib.base import CONTROL, main
from lib.field_rig import OURS, addr, capture, ether, ip, named, udp


def body():
    cap, host, stranger = capture(), addr("100.64.1.25"), addr("203.0.113.9")
    for n in range(72000):
        packet = ip(stranger, host, 17, udp(stranger, host, 5000, 7777, b"x" * 20), ident=n % 65535 + 1)
        error = bytes([3, 13]) + bytes(6) + packet[:28]
        cap.frame(n / 6000, ether(packet))
        cap.frame(n / 6000 + 0.0001, ether(ip(host if CONTROL else addr("100.64.0.1"), stranger, 1, error)))
    found = named(cap.close(), *OURS)
    return found and f"the firewall is named: {found}"


main(body)
