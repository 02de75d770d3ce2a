#!/usr/bin/env python3
"""A rotation by renaming during an ingest makes it skip a whole file with exit 0, and for good (F4, F5, B1).

A folder's files are listed by name and opened when their turn comes. logrotate (as for ulogd's pcap) moves x.pcap.1 to
x.pcap.2 meanwhile, so the name that is opened next is a later file. With `ring`, tcpdump -W reuses two names
instead, and the intact files are lost. In `control` the rotation comes after the run.
"""

import os
import socket
import sys

from lib.base import CONTROL, D, S, T, log, main, sh, spawn
from lib.clients import ingest, pcap, saved, scans, until, up
from lib.local import status


def accepted():
    return sum(it["accepted"] for it in status()["sources"])


def rotate():
    if "ring" in sys.argv:
        pcap("caps/x.pcap.2", scans(180, 60)), pcap("caps/x.pcap.1", scans(240, 60))
        return 300
    open(T + "/conf", "w").write(f"{T}/caps/x.pcap {{\nrotate 9\nnocreate\n}}\n")
    os.chmod(T + "/conf", 0o644), os.chmod(T + "/caps", 0o755)
    assert sh("logrotate", "-f", "-s", T + "/state", T + "/conf").returncode == 0
    pcap("caps/x.pcap", scans(180, 60))
    return 240


def body():
    up()
    for nth, name in enumerate(["x.pcap.2", "x.pcap.1", "x.pcap"]):
        pcap("caps/" + name, scans(60 * nth, 60))
    run = spawn("run", S, "ingest", "--dir", D, "-r", T + "/caps", "--more", "--pace", "realtime")
    assert until(lambda: accepted() > 0)
    if CONTROL:
        run.wait()
    scanners = rotate()
    overwritten = set()
    if "ring" in sys.argv and not CONTROL:
        # The overwritten x.pcap.1 is nobody's fault, and may have been read in time.
        scanners, overwritten = scanners - 60, {socket.inet_ntoa(data[26:30]) for _, data in scans(60, 60)}
    print("first run: exit", run.wait(), log("run").strip())
    ingest("-r", T + "/caps", "--wait")
    named = sum(alert["src_ip"] not in overwritten for alert in saved("--rule", "address_scan"))
    return (
        named != scanners and f"{named} of {scanners} scanners named; {accepted()} of {scanners * 30} frames accepted"
    )


main(body)
