#!/usr/bin/env python3
"""A receipt holds the key that shows which pairs are shed first, but under the usual umask every user can read it.
With `control`, the umask forbids that."""

import os
import stat

from lib.base import CONTROL, T, main
from lib.clients import ingest, pcap, scans, up


def body():
    up("--keepers", 1)
    os.umask(0o077 if CONTROL else 0o022)
    r = ingest("-r", pcap("scan.pcap", scans(0, 2)), "--receipt", T + "/receipt.json", quiet=True)
    assert r.returncode == 0, r.stderr
    mode = stat.S_IMODE(os.stat(T + "/receipt.json").st_mode)
    return mode & 0o077 and f"the receipt has mode {mode:04o}"


main(body)
