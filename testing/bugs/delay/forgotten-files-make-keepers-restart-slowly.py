#!/usr/bin/env python3
"""A cluster takes 26,000 small files under their own names, and its keepers are then killed and started again. Each keeper ranks
all 4,096 names anew for every file in its log, so the next alert comes over 15 s after their return. In `control` the files
share 4,000 names. It takes some minutes."""

import time

from lib.base import CONTROL, main
from lib.clients import T0, ingest, pcap, saved, scan, up
from lib.local import N, cli, sig, start

AT_ONCE, TURNS = 500, 52


def body():
    up()
    for turn in range(TURNS):
        names = [
            f"{turn % 8 if CONTROL else turn}-{n}={pcap(str(n), scan(T0 + turn * 10, n, 2))}" for n in range(AT_ONCE)
        ]
        run = cli("ingest", *(word for name in names for word in ("-r", name)), "--wait")
        assert run.returncode == 0, run.stderr
    keepers = [name for name in N if name.startswith("keeper")]
    sig("KILL", *keepers)
    time.sleep(1)
    start(*keepers)
    began = time.time()
    ingest("-r", "0-0=" + pcap("next", scan(T0 + 3600, 5000)), "--wait", quiet=True, t=200)
    took = time.time() - began
    assert saved("--rule", "address_scan")
    cpu = [sum(map(int, open(f"/proc/{N[it]['pid']}/stat").read().split()[13:15])) / 100 for it in keepers]
    print(f"the alert took {took:.1f} s, and the keepers used {cpu} s of CPU")
    return took > 15 and "the alert is late"


main(body)
