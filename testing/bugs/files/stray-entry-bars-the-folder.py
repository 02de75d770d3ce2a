#!/usr/bin/env python3
"""The manual says that dangling links and foreign files in a folder of captures are passed over. A link that dangles in a loop or through a file
keeps every capture from being read. In `control` the link leads to a missing name."""

import os

from lib.base import CONTROL, S, T, main, sh
from lib.clients import pcap, scans
from lib.local import parse

STRAYS = {
    "loop": lambda path: os.symlink("loop", path),
    "through": lambda path: os.symlink("1.pcap/notes", path),
}


def body():
    barred = []
    for name, make in {"missing": lambda path: os.symlink("gone", path)}.items() if CONTROL else STRAYS.items():
        pcap(f"with-{name}/1.pcap", scans(0, 5))
        make(f"{T}/with-{name}/{name}")
        r = sh(S, "detect", "-r", f"{T}/with-{name}")
        if len(parse(r.stdout)) != 5:
            barred.append(r.stderr.strip())
    return barred


main(body)
