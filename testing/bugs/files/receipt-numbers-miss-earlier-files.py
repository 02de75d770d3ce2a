#!/usr/bin/env python3
"""A folder's receipt numbers frames from the newest earlier file, but `detect --receipt` from the folder's first, so it skips the wrong frames.

Two files are given one by one, and then their folder, which has gained a third with 300 frames that are out of order. The same
folder and that receipt must give the cluster's alerts. `control` gives the folder each time.
"""

from lib.base import CONTROL, S, T, main, sh
from lib.clients import ingest, pcap, saved, scans, up
from lib.local import key, parse


def body():
    up()
    ring, R = T + "/ring", T + "/receipt.json"
    for n, name in enumerate("ab"):
        f = pcap(f"ring/{name}.pcap", scans(n * 100, 100))
        ingest("-r", "east=" + (ring if CONTROL else f), "--more", "--wait")
    pcap("ring/c.pcap", scans(200, 50) + scans(0, 10) + scans(250, 50))
    ingest("-r", "east=" + ring, "--wait", "--receipt", R)
    r = sh(S, "detect", "-r", "east=" + ring, "--receipt", R)
    print(r.stderr.strip())
    want, got = {key(x) for x in saved()}, {key(x) for x in parse(r.stdout)}
    assert len(want) >= 300
    return want != got and f"the cluster has {len(want)} alerts, and detect --receipt gives {len(got)}"


main(body)
