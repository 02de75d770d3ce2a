#!/usr/bin/env python3
"""An LDAP bind by SASL ANONYMOUS (RFC 4505) holds no password, yet it gives `login_succeeded`.

The control is the anonymous simple bind, which gives none.
"""

from pathlib import Path

from lib.base import CONTROL as IS_CONTROL
from lib.field import detect, main
from lib.field_scenes import bind
from lib.wire import Capture, Connection, ber


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.66", 40000), ("198.51.100.89", 389))
    bind(link, 1, "", ber(0x80) if IS_CONTROL else ber(0xA3, ber(4, b"ANONYMOUS"), ber(4, b"trace")), 0)
    link.close()
    events = detect(capture.write(folder + "/tap.pcap"), "--rules", Path(__file__).parent / "lib/events.seine")
    print(events)
    return any(rule == "succeeded" for rule, *_ in events)


main(is_faulty)
