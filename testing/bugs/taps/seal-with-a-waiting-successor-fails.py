#!/usr/bin/env python3
"""A tap's machine dies, and a new ingress starts with another folder. The status says to "`seine seal` the source to go on with its new
ingress". That works, but the command never sees it: it waits for 15 s, and exits with 1. With `control` there is no new ingress."""

import time

from lib.base import CONTROL, T, main
from lib.live import await_sources, ingest, source, traffic, up
from lib.local import cli
from lib.taps import tap


def body():
    up()
    tap("east", "west", witness=False)
    east = ingest("east", "east")
    ingest("west", "west")
    await_sources("east", "west")
    traffic("east", "west")
    time.sleep(2)
    east.kill()
    if not CONTROL:
        ingest("next", "east", flags=["--spool-dir", T + "/other"])
    time.sleep(6)
    began = time.time()
    seal = cli("seal", "east")
    took = time.time() - began
    print(seal.stderr[-200:], source("east")["standing"], source("east")["accepted"])
    return seal.returncode and f"seal exited with {seal.returncode} after {took:.0f} s"


main(body)
