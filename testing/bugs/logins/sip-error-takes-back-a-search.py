#!/usr/bin/env python3
"""`user_enumeration` misses a search of 300 extensions that are all challenged or forbidden, and finds no real one.

After each probe the client sends the same number with made-up credentials and `Max-Forwards: 0`, which a proxy answers with 483
before it looks at them. That passes for a challenge that was met. The control leaves those requests out.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import sip
from lib.wire import Capture


def is_faulty(folder):
    capture, ends = Capture(), ("192.0.2.66", "198.51.100.60")
    for nth in range(300):
        status = "403 Forbidden" if nth % 30 else "407 Proxy Authentication Required"
        sip(capture, nth * 0.2, *ends, "INVITE", str(1000 + nth), f"a{nth}", 1, [status])
        if not IS_CONTROL:
            sip(capture, nth * 0.2 + 0.1, *ends, "INVITE", str(1000 + nth), f"b{nth}", 1, ["483 Too Many Hops"], True)
    return not all(both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
