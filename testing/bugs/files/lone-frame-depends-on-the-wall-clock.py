#!/usr/bin/env python3
"""`seine detect` gives two answers for one file, 3 s apart, since a source's only frame is held against the wall clock.

`control` dates the frame in the past.
"""

import time

from lib.base import CONTROL, T, main
from lib.clients import detect, pcap, scan


def body():
    open(T + "/r.seine", "w").write("rule any { on flow_started { alert client } }")
    flags = [
        "-r",
        pcap("one.pcap", scan(time.time() + (-100 if CONTROL else 365 * 86400 + 2), 1, hosts=1)),
        "--rules",
        T + "/r.seine",
    ]
    first = len(detect(*flags))
    time.sleep(3)
    second = len(detect(*flags))
    return first != second and f"{first} alerts, and then {second}"


main(body)
