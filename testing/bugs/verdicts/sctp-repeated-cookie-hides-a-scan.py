#!/usr/bin/env python3
"""A COOKIE ECHO scan of a silent host goes unnamed if each probe is sent again from the same port, as by `nmap -sZ -g 2905`.

The scanner's own second probe counts as a contact that was made. The control sends INIT in the same way.
"""

import os

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import sctp
from lib.wire import Capture

HERE = os.path.dirname(os.path.abspath(__file__))


def is_faulty(folder):
    capture = Capture()
    for nth in range(100):
        for again in [0, 0.5]:
            capture.add(
                nth // 10 + again, sctp(("192.0.2.67", 2905), ("203.0.113.2", 2900 + nth), 1 if IS_CONTROL else 10)
            )
    found = both(capture.write(folder + "/scan.pcap"))
    if not IS_CONTROL:
        found += both(HERE + "/cases/real-sctp-cookie-scan-one-port.pcap")
    return not all(found)


main(is_faulty)
