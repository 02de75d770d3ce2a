#!/usr/bin/env python3
"""An ingest that is refused ("a different file under this name") also ends the healthy one that was reading that file.

The next file is given while the first is still being read, as a hook of `tcpdump -z` does. Nothing of it may count and it must fail,
which it does. The first run must go on; it exits with 1, and the source then holds all alerts. `control` gives no second file.
"""

import time

from lib.base import CONTROL, D, S, log, main, spawn
from lib.clients import ingest, pcap, scans, source, up
from lib.local import status


def body():
    up()
    p = spawn(
        "first", S, "ingest", "--dir", D, "-r", "east=" + pcap("a.pcap", scans(0, 120)), "--pace", "realtime", "--wait"
    )
    time.sleep(2)
    if not CONTROL:
        assert ingest("-r", "east=" + pcap("b.pcap", scans(200, 100))).returncode == 1
    p.wait(30)
    time.sleep(2.5)
    print(f"first run: exit {p.returncode}\n   {log('first').strip()}\n{status()['problems']}")
    return p.returncode != 0 and f"the first run was ended after {source('east')['accepted']} of 3600 frames"


main(body)
