#!/usr/bin/env python3
"""An empty capture is passed over, but once it is compressed nothing of its folder is read, at every run (F3, F4).

A tcpdump that is killed before its first flush leaves an empty file, and `gzip *.pcap` or logrotate compresses it. In
`control` it stays plain.
"""

from lib.base import CONTROL, S, T, main, sh
from lib.clients import pcap, scans
from lib.local import parse


def body():
    pcap("caps/1.pcap", scans(0, 1)), pcap("caps/3.pcap", scans(1, 1))
    open(T + "/caps/2.pcap", "w").close()
    CONTROL or sh("gzip", T + "/caps/2.pcap")
    run = sh(S, "detect", "-r", T + "/caps")
    print(run.stderr.strip())
    return len(parse(run.stdout)) != 2 and f"exit {run.returncode}, and {len(parse(run.stdout))} of 2 alerts"


main(body)
