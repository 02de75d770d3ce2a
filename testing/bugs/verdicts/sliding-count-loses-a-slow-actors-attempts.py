#!/usr/bin/env python3
"""A rule alerts at 10 misses in an hour. A client misses 5 times every 40 minutes, 50 times in all, and each miss is in some
alert's `count`. The incident has 18 attempts. With `control` the bursts are 4 minutes apart, so no miss leaves the count."""

import json

from lib.base import CONTROL, T, must
from lib.frames import pcap, scan, udp
from lib.operator import cli, main, up

RULE = """rule hourly_misses {
    table tries[addr]: counter within 1h
    on contact_missed {
        tries[client].add()
        if tries[client].count >= 10 { alert client with { count: tries[client].count } }
    }
}
"""


def body():
    with open(T + "/mine.seine", "w") as file:
        file.write(RULE)
    up("--shards", 16, "--rules", T + "/mine.seine")
    gap = 240 if CONTROL else 2400
    frames = [(1790000000 + n // 5 * gap + n / 100, probe) for n, probe in enumerate(scan("10.1.1.1", 50))]
    frames.append((frames[-1][0] + 30, udp("10.9.9.9", "10.9.9.8", 5000, 5001)))
    must(cli("ingest", "-r", pcap(T + "/a.pcap", frames), "--wait"))
    [incident] = json.loads(must(cli("incidents", "--json")).stdout)
    return incident["attempts"] != 50 and f"50 misses, but {incident['attempts']} attempts"


main(body)
