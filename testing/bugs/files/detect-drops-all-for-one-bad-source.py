#!/usr/bin/env python3
"""`detect` prints nothing if one of its sources is an empty file, or if a folder holds a dangling link.

It must finish the good source and exit with 1, and pass over what is no capture in a folder. `control` has a source that is damaged later on.
"""

import os

from lib.base import CONTROL, S, T, main, sh
from lib.clients import detect, pcap, scans
from lib.frames import HEADER
from lib.local import parse


def body():
    a = pcap("ring/a.pcap", scans(0, 100))
    want = len(detect("-r", a))
    open(T + "/b.pcap", "wb").write((HEADER + b"\xff" * 99) * CONTROL)
    bad = []
    if not CONTROL:
        os.symlink("deleted.pcap", T + "/ring/oldest")
    for flags in (["-r", a, "-r", T + "/b.pcap"], ["-r", T + "/ring"]):
        r = sh(S, "detect", *flags)
        got = len(parse(r.stdout))
        print(f"exit {r.returncode}, {got} of {want} alerts: {r.stderr.splitlines()[0].replace(T, '')}")
        bad += [flags[-1][len(T) :]] * (got != want)
    return bad


main(body)
