#!/usr/bin/env python3
"""A cluster of 1,024 shards, as `init` makes them, has taken 2,000 small files under their own names. With the history on, each further source then
makes every shard compare all names with each other, so the alert of a file of 30 frames is late. The control has no history."""

import time

from lib.base import CONTROL, T, main, must, say
from lib.core import cli
from lib.frames import pcap, scan, udp
from lib.local import N, parse, up

T0 = 1_799_000_000


def cpu():
    return (
        sum(
            sum(map(int, open(f"/proc/{it['pid']}/stat").read().split()[13:15]))
            for name, it in N.items()
            if "worker" in name
        )
        / 100
    )


def body():
    up("--shards", 1024)
    for turn in range(20):
        one = pcap(T + "/one.pcap", [(T0 + 2 * turn, udp("10.0.0.1", "10.0.0.2", 5000, 5001))])
        names = [word for n in range(100) for word in ("-r", f"capture-{turn}-{n:03}={one}")]
        assert cli("ingest", *names, "--wait").returncode == 0
    CONTROL or up("--history", "3650d")
    took = []
    for n in range(3):
        file = pcap(
            T + "/scan.pcap",
            [(T0 + 100 * (n + 1) + i / 100, f) for i, f in enumerate(scan(f"45.0.0.{n + 1}"))]
            + [(T0 + 100 * (n + 1) + 3, udp("10.0.0.1", "10.0.0.2", 5000, 5001))],
        )
        began, used = time.time(), cpu()
        must(cli("ingest", "-r", f"later-{n}={file}", "--wait"))
        took.append(time.time() - began)
        say(f"a file took {took[-1]:.1f} s, and the workers {cpu() - used:.1f} s of CPU")
    assert len(parse(cli("alerts", "--rule", "address_scan").stdout)) == 3
    return min(took) > 2 and f"each alert took at least {min(took):.1f} s"


main(body)
