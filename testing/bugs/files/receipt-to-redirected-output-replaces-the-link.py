#!/usr/bin/env python3
"""`--receipt /dev/stdout --wait >FILE` puts a plain file in the place of /dev/stdout, or fails where it may not.

A link of the script's own stands in for /dev/stdout. With `fd` the path is /proc/self/fd/1, where nobody may write.
`control` sends the output to a pipe.
"""

import os
import subprocess as sp
import sys

from lib.base import CONTROL, D, S, T, main
from lib.clients import pcap, scans, up


def body():
    up()
    link = T + "/stdout"
    os.symlink("/proc/self/fd/1", link)
    path = "/proc/self/fd/1" if "fd" in sys.argv else link
    words = [S, "ingest", "--dir", D, "-r", pcap("a.pcap", scans(0, 20)), "--receipt", path, "--wait"]
    r = sp.run(words, stdout=sp.PIPE if CONTROL else open(T + "/out.json", "w"), stderr=sp.PIPE, text=True, timeout=50)
    print(r.returncode, r.stderr)
    return "the link is now a plain file" if not os.path.islink(link) else r.returncode and f"exit {r.returncode}"


main(body)
