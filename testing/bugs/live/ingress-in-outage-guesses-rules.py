#!/usr/bin/env python3
"""A tap's first ingress starts in an outage, and spools by the built-in rules. The cluster's own rule reads other bytes, so
the frames are refused and its alert is missing. With `control`, the keepers run."""

import time

from lib.base import CONTROL, T, main
from lib.frames import udp
from lib.live import await_sources, finish, ingest, keepers, send, up
from lib.local import sig
from lib.taps import tap


def body():
    rule = 'rule needle {\n param window = 1m\n on datagram r"needle" port 7 { alert client }\n}\n'
    open(T + "/needle.seine", "w").write(rule)
    rules = ["--rules", T + "/needle.seine"]
    up(*rules)
    tap("east")
    if not CONTROL:
        sig("STOP", *keepers())
    ingest("east", "east")
    time.sleep(6)  # It leaves frames in the ring while it hopes for the cluster.
    send("east", [udp("10.1.0.2", "10.9.0.1", 40000, 7, b"." * 600 + b"needle")])
    time.sleep(2)
    sig("CONT", *keepers())
    await_sources("east")
    missing, _, count = finish(2, rules)
    return missing and count["east"]["refused"] and f"{missing} missing: {count['east']}"


main(body)
