#!/usr/bin/env python3
"""A folder that `gzip *.pcap` is working on loses files in silence, and for good (F3, F4, B1).

The listing passes over a name that has gone since readdir, and over an empty or unlisted .gz, so a file that is
compressed meanwhile is in neither form. `ingest` exits with 0; the next run refuses that file as out_of_order.
In `control` gzip has finished first.
"""

import glob
import shutil
import subprocess as sp
import time

from lib.base import CONTROL, T, main
from lib.clients import T0, ingest, pcap, saved, scan, source, up

FILES = 3000


def body():
    up()
    for turn in range(5):
        name, before = f"east{turn}", len(saved("--rule", "address_scan"))
        for n in range(FILES):
            pcap(f"{name}/{n:04}.pcap", scan(T0 + turn * 1000 + n * 0.05, turn * FILES + n))
        gzip = sp.Popen(["gzip", *sorted(glob.glob(f"{T}/{name}/*"))])
        gzip.wait() if CONTROL else time.sleep(0.03)
        first = ingest("-r", f"{T}/{name}", "--more")
        gzip.wait()
        ingest("-r", f"{T}/{name}", "--wait")
        accepted, named = source(name)["accepted"], len(saved("--rule", "address_scan")) - before
        if accepted != FILES * 30:
            return f"exit {first.returncode}; {accepted} of {FILES * 30} frames accepted, {named} of {FILES} scanners named"
        shutil.rmtree(f"{T}/{name}")
        if CONTROL:
            break


main(body)
