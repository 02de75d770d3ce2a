#!/usr/bin/env python3
"""`flow_guessing` names an application that checks passwords over a pool of two LDAP connections, for its users' typos.

200 people log in, one in six mistypes once first, and all get in. Binds take the connections in turn, so the right password
goes over the other one. In the control the pool has one connection.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import bind
from lib.wire import Capture, Connection, ber


def is_faulty(folder):
    capture, binds = Capture(), 0
    pool = [
        Connection(capture, 0, ("192.0.2.5", 41000 + n), ("198.51.100.3", 389)) for n in range(1 if IS_CONTROL else 2)
    ]
    for person in range(200):
        for is_right in [False, True] if person % 6 == 0 else [True]:
            binds += 1
            link = pool[binds % len(pool)]
            link.at = binds
            password = ber(0x80, f"made-up-{person}-{is_right}".encode())
            bind(link, binds, f"uid=person{person},dc=example", password, 0 if is_right else 49)
    return any(both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
