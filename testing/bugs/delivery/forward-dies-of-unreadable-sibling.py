#!/usr/bin/env python3
"""A copy of eve.json that the forwarder's user may not read stops it at the next rotation, and at each restart after.

The forwarder runs as its own user, as in the shipped unit. An admin runs `cp eve.json eve.json.bak` as root (mode 0640, so unreadable
to it). logrotate runs. The error names eve.json, which is sound. `control` makes no copy.
"""

import os
import shutil
import time

from lib.base import CONTROL, S, T, log, main, sh, spawn
from lib.clients import EVE, forwarded, ingest, pcap, rotate, saved, scans, until, up
from lib.local import cli, parse


def feed(n):
    assert ingest("-r", "east=" + pcap("in.pcap", scans(n * 1000, 100)), "--wait", quiet=True).returncode == 0
    return len(saved())


def body():
    up()
    cli("grant", "reader", "siem", "--out", T + "/siem")
    os.chmod(T, 0o755)
    sh("chown", "-R", "65534:65534", T + "/siem", T + "/log")
    program = shutil.copy(shutil.which(S), T + "/seine")

    def run():
        return spawn(
            "forward", program, "forward", "--dir", T + "/siem", "--to", EVE, user=65534, group=65534, extra_groups=[]
        )

    p = run()
    n = feed(0)
    assert until(lambda: len(forwarded().get("eve.json", [])) == n), log("forward")
    if not CONTROL:
        sh("cp", EVE, EVE + ".bak")
    rotate("compress", "delaycompress", "su nobody nogroup")
    total = feed(1)
    for _ in range(3):
        time.sleep(1)
        p = p if p.poll() is None else run()
    time.sleep(1)
    got = len(parse(open(EVE).read()))
    print(f"exit {p.poll()}, {got} of {total - n} new alerts; {log('forward').splitlines()[-1].replace(T, '')}")
    return got < total - n and ".bak" not in log("forward") and "it has stopped, and does not name the file"


main(body)
