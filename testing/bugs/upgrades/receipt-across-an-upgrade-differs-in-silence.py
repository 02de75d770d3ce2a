#!/usr/bin/env python3
"""0.4.0 ($SEINE_0_4) judges a folder's first file, and is then upgraded, with no change of rules. The replay of the next receipt
covers that file too, lacks an alert that the cluster saved, and exits with 0 and no warning. In `control` no upgrade lies
among the frames."""

import os

from lib.base import CONTROL, D, S, T, main, sh
from lib.clients import T0, ftp, ingest, pcap, saved, scans, up
from lib.frames import frame
from lib.local import key, parse


def turned_away(nth):
    """An FTP server demands TLS, which only 0.4.0 takes for an unknown user."""
    t, client, port, user = T0 + nth / 10, "10.5.5.5", 4000 + nth, b"person%02d" % nth
    reply = frame("10.9.9.9", client, 21, port, 24, 516, 116, b"530 Non-anonymous sessions must use encryption.\r\n")
    return [*ftp(t, client, port, user, b"")[:5], (t + 0.005, reply)]


def body():
    first, tap = S if CONTROL else os.environ["SEINE_0_4"], ("-r", f"tap={T}/tap")
    sh("ip", "link", "set", "lo", "up")
    assert sh(first, "up", "--dir", D, "--memory", "512MiB").returncode == 0
    try:
        pcap("tap/1.pcap", [it for nth in range(30) for it in turned_away(nth)] + scans(200, 1))
        assert sh(first, "ingest", "--dir", D, *tap, "--more", "--wait").returncode == 0
    finally:
        sh(first, "down", "--dir", D)
    up()
    pcap("tap/2.pcap", scans(400, 1))
    assert ingest(*tap, "--receipt", T + "/r.json", "--wait").returncode == 0
    replay = sh(S, "detect", *tap, "--receipt", T + "/r.json")
    got, want = sorted(map(key, parse(replay.stdout))), sorted(map(key, saved()))
    print(f"the cluster saved {want}, and the replay gives {got}", replay.stderr, sep="\n")
    return got != want and replay.returncode == 0 and "the replay differs in silence"


main(body)
