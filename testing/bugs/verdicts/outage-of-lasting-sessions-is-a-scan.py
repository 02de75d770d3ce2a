#!/usr/bin/env python3
"""A host whose 40 sessions (SCTP, then TCP) have been in use for 15 minutes is named by `address_scan` when it calls them again after a cut.

A service is forgotten ten minutes after its handshake, although its session is heard every 30 s. In the control they are 5 minutes old.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import lasting_sessions


def is_faulty(folder):
    found = []
    for name, port in [("sctp", 3868), ("tcp", 179)]:
        capture = lasting_sessions(40, "192.0.2.40", "198.51.100", port, 300 if IS_CONTROL else 900, name == "sctp")
        found += both(capture.write(f"{folder}/{name}.pcap"))
    return any(found)


main(is_faulty)
