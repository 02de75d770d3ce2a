#!/usr/bin/env python3
"""An outage fills a tap's spool. A scan after that is refused and never named. With `control`, the spool is large enough."""

from lib.base import CONTROL, main
from lib.live import await_sources, finish, flood, ingest, keepers, scan, send, up
from lib.local import sig
from lib.taps import tap


def body():
    up()
    tap("east")
    ingest("east", "east", flags=["--spool", "64MiB" if CONTROL else "1MiB"])
    await_sources("east")
    sig("STOP", *keepers())
    flood("east", 50_000, 3)()
    rest = flood("east", 50_000, 1)
    send("east", scan("10.1.0.1"))
    rest()
    sig("CONT", *keepers())
    await_sources("east")
    send("east", scan("10.1.0.2"))
    missing, _, count = finish(2)
    return missing and count["east"]["refused"] and f"{missing} missing: {count['east']}"


main(body)
