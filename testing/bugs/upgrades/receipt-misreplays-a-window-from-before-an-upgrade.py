#!/usr/bin/env python3
"""0.4.0 ($SEINE_0_4) changes `address_scan.window` amid a sweep, which empties its counts, and is then upgraded. The replay of a later
receipt carries the counts over, names the scanner, and exits with 0. In `control` the change comes after the upgrade."""

import os

from lib.base import CONTROL, D, S, T, main, sh
from lib.clients import T0, ingest, pcap, saved, scan, scans, up
from lib.local import cli, key, parse


def body():
    old, tap = os.environ["SEINE_0_4"], ("-r", f"tap={T}/tap")
    sweep = scan(T0, 1, 20) + scan(T0 + 5, 1, 38)[20:]
    change = ("rules", "apply", "--set", "address_scan.window=120s")
    sh("ip", "link", "set", "lo", "up")
    assert sh(old, "up", "--dir", D, "--memory", "512MiB").returncode == 0
    try:
        pcap("tap/1.pcap", sweep[:20] + scan(T0 + 3, 2, 2))
        assert sh(old, "ingest", "--dir", D, *tap, "--more", "--wait").returncode == 0
        if not CONTROL:
            assert sh(old, *change, "--dir", D).returncode == 0
            pcap("tap/2.pcap", sweep[20:] + scan(T0 + 8, 3, 2))
            assert sh(old, "ingest", "--dir", D, *tap, "--more", "--wait").returncode == 0
    finally:
        sh(old, "down", "--dir", D)
    up()
    if CONTROL:
        assert cli(*change).returncode == 0
        pcap("tap/2.pcap", sweep[20:] + scan(T0 + 8, 3, 2))
    pcap("tap/3.pcap", scans(400, 1))
    assert ingest(*tap, "--receipt", T + "/r.json", "--wait").returncode == 0
    replay = sh(S, "detect", *tap, "--receipt", T + "/r.json")
    got, want = sorted(map(key, parse(replay.stdout))), sorted(map(key, saved()))
    print(f"the cluster saved {want}, and the replay gives {got}", replay.stderr, sep="\n")
    return got != want and replay.returncode == 0 and "the replay differs in silence"


main(body)
