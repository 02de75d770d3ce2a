#!/usr/bin/env python3
"""`ingest -i any` exits with 1 ("any: No such device") if any interface of the host is deleted while it starts.

Idle veth pairs are deleted one after another, as when containers stop. The ingress is started four times, and must capture each time.
`control` has the same pairs, and deletes none.
"""

import subprocess as sp
import time

from lib.base import CONTROL, log, main, sh
from lib.live import ingest, up
from lib.taps import tap


def body():
    up()
    tap("east", witness=False)
    dead = 0
    for n in range(4):
        names = [f"c{n}x{i}" for i in range(12)]
        for c in names:
            assert sh("ip", "link", "add", "name", c, "type", "veth", "peer", "name", c + "o").returncode == 0
        p = ingest(f"try{n}", "all=any", races=True)
        for c in [] if CONTROL else names:
            sh("ip", "link", "del", c)
            time.sleep(0.02)
        try:
            p.wait(1.5)
        except sp.TimeoutExpired:
            p.terminate()
            p.wait(20)
            continue
        print(f"start {n}: exit {p.returncode}: {log(f'try{n}').strip()}")
        assert "No such device" in log(f"try{n}")
        dead += 1
    return dead and f"{dead} of 4 starts failed"


main(body)
