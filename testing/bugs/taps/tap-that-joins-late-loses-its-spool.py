#!/usr/bin/env python3
"""The keepers are down for 5 s. In that time the ingress of a new tap, west, starts and spools. Its path to the keepers comes back 4 s
after east's. An outage costs no frame until the spool fills, but time stands for only 2 s, and west's spool is refused as `late`.
  restarted  west is a known tap, which was stopped with SIGTERM before the outage.
With `control` its path comes back with the others."""

import sys
import time

from lib.base import CONTROL, main, sh
from lib.live import at, await_sources, finish, ingest, keepers, traffic, up
from lib.local import sig, start
from lib.taps import tap


def body():
    up()
    tap("east", "west")
    ingest("east", "east")
    await_sources("east")
    if "restarted" in sys.argv:
        old = ingest("old", "west")
        await_sources("west")
        old.terminate()
        assert old.wait() == 0
    cut = "add table inet t; add chain inet t o { type filter hook output priority 0; }; add rule inet t o meta skgid 77 drop"
    assert sh("nft", cut).returncode == 0
    sig("KILL", *keepers())
    ingest("west", "west", pre=["setpriv", "--regid", 77, "--clear-groups"])
    time.sleep(2)
    traffic("east", "west")
    at(3)
    start(*keepers())
    at(3 if CONTROL else 7.5)
    sh("nft", "flush ruleset")
    await_sources("east", "west")
    missing, extra, count = finish()
    refused = count["west"]["refused"]
    return (refused or missing) and f"{refused} spooled frames were refused, and {len(missing)} alerts are missing"


main(body)
