#!/usr/bin/env python3
"""After `seine upgrade`, a running `forward --incidents` waits for ever, and sends no more incident. The new build is a copy with another digest, as in the tests.

control: it forwards alerts."""

import os
import shutil

from lib import base
from lib.base import CONTROL, D, S, T, log, main, must, sh, spawn, until
from lib.clients import ingest, pcap, scans, up
from lib.local import cli


def arrives(first, total):
    must(ingest("-r", pcap(f"{first}.pcap", scans(first, 5)), "--wait", quiet=True))
    return until(lambda: os.path.exists(T + "/out") and len(open(T + "/out").readlines()) >= total, 20, 0.1)


def body():
    base.S = shutil.copy(S, T + "/seine")
    up("--keepers", 1)
    spawn("forward", base.S, "forward", "--dir", D, "--to", T + "/out", *["--incidents"] * (not CONTROL))
    assert arrives(0, 5)
    build = sh(S, "--version").stdout.split()[1].encode()
    with open(T + "/new", "wb") as new:
        new.write(open(S, "rb").read().replace(build, build[:-8] + b"00000000"))
    os.chmod(T + "/new", 0o755)
    os.rename(T + "/new", base.S)
    must(cli("upgrade"))
    return not arrives(1000, 10) and "nothing came after the upgrade: " + log("forward")[-300:].strip()


main(body)
