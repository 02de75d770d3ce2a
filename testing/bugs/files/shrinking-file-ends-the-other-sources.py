#!/usr/bin/env python3
"""A file is emptied while `seine detect` has it mapped. The process exits at once, and does not finish its other source.

That source is a pipe, which holds the merge back 10 MB into the file until it has shrunk. A file is mapped only where the page
cache has large folios, as on ext4 with a new kernel. `control` leaves the file alone.
"""

import os
import subprocess
import time

from lib.base import CONTROL, S, T, log, main, spawn
from lib.clients import T0, scan
from lib.frames import HEADER, frame, records
from lib.local import key, parse


def body():
    filler = frame("10.7.7.7", "10.9.9.9", 40000, 7000, 16, data=bytes(200))
    with open(T + "/big.pcap", "wb") as file:
        file.write(HEADER + b"".join(records([(T0 + second, filler)]) * 20000 for second in range(10)))
    detect = spawn(
        "detect", S, "detect", "-r", T + "/big.pcap", "-r", "-", stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    detect.stdin.write(HEADER + records(scan(T0 + 1.5, 0, hosts=2)))
    detect.stdin.flush()
    time.sleep(1)
    if not CONTROL:
        os.truncate(T + "/big.pcap", 0)
    alerts = parse(detect.communicate(records(scan(T0 + 10, 1)), timeout=30)[0].decode())
    print(f"exit {detect.returncode}: {log('detect')}{[key(alert) for alert in alerts]}")
    return not alerts and "the pipe's sweep is not named"


main(body)
