#!/usr/bin/env python3
"""East's ingress is paused, and a new one with another folder waits for it. The busy tap west fills its spool meanwhile. Time must go on
after 13 s once that spool is half full, so that west loses nothing. But a tap whose waiting successor is heard gets 26 s, and west sheds.
With `control` there is no successor."""

import signal

from lib.base import CONTROL, T, main
from lib.live import at, await_sources, flood, ingest, source, traffic, up
from lib.taps import tap


def body():
    up("--tune", "live_credit_bytes=1048576")
    tap("east", "west", witness=False)
    east = ingest("east", "east")
    ingest("west", "west", flags=["--spool", "12MiB"])
    await_sources("east", "west")
    traffic("east", "west")
    east.send_signal(signal.SIGSTOP)
    if not CONTROL:
        ingest("next", "east", flags=["--spool-dir", T + "/other"])
    flood("west", 70_000, 27)()
    at(34)
    west = source("west")
    print(west["accepted"], "accepted")
    return west["refused"] and f"the healthy tap refused {west['refused']} frames"


main(body)
