#!/usr/bin/env python3
"""A keeper is frozen while 130 MB of packets are accepted, and then catches up over a link of 32 Mbit/s. `seine keepers wait` says
at once that every replica has caught up. When another keeper is then stopped, as that command allows, alerts stand still for
over 15 s. Argument: `control` leaves the freeze out."""

import glob
import os
import time

from lib.base import CONTROL, D, S, T, main, say, spawn
from lib.base import sh_or_124 as sh
from lib.core import cli, data, scan, sig, status, up
from lib.frames import pcap
from lib.local import N, follow, key, seen


def body():
    up("--workers", 2, "--memory", "4GiB")
    slow = "keeper-3"
    port = N[slow]["address"].split(":")[1]
    if not CONTROL:
        sig("STOP", slow)
    assert cli("ingest", "-r", "gen:rate=500k,seconds=12,read=100%,attacks=none,taps=1", "--wait").returncode == 0
    if CONTROL:
        time.sleep(2)
    say("journal:", status()["journal_bytes"], "bytes")
    sh("ip", "link", "set", "lo", "mtu", 9000)
    r = sh(
        "nft",
        f"table inet t {{ chain c {{ type filter hook input priority 0; tcp dport {port} limit rate over 4 mbytes/second drop; }}; }}",
    )
    assert r.returncode == 0, r.stderr
    sig("CONT", slow)
    began = time.time()
    r = cli("keepers", "wait", t=120)
    assert r.returncode == 0, r.stderr

    def size(k):
        return sum(map(os.path.getsize, glob.glob(data(k) + "/journal-0/*.log")))

    say(
        f"keepers wait, after {time.time() - began:.1f} s:",
        r.stderr.strip().split("\n")[-1],
        "| journal on disk:",
        {k: size(k) for k in N if "keeper" in k},
    )
    sig("TERM", "keeper-2")
    follow()
    began = time.time()
    capture = pcap(T + "/scan.pcap", [(1799065000 + i * 0.001, f) for i, f in enumerate(scan("10.1.0.1"))])
    spawn("ingest", S, "ingest", "--dir", D, "-r", "next=" + capture)

    def has_come():
        return any(key(a)[1].startswith("10.1.0.1") for _, a in seen)

    while not has_come() and time.time() < began + 90:
        time.sleep(0.05)
    delay = time.time() - began
    say(f"the next alert took {delay:.1f} s")
    return delay > 15 and f"`keepers wait` returned, one keeper was stopped, and the next alert took {delay:.1f} s"


main(body)
