#!/usr/bin/env python3
"""A healthy tap runs. An operator ingests an old capture of that mirror under the tap's source name. None of its frames can be
accepted, yet it takes the source: the live ingress exits with 1, and though it is started again after 1 s, as its unit does,
frames are missed and refused, and scanners go unnamed. With `control` the file has another source name."""

import struct
import subprocess as sp
import time

from lib.base import CONTROL, T, log, main
from lib.live import at, await_sources, finish, ingest, scan, traffic, up
from lib.local import cli
from lib.taps import tap


def body():
    up()
    tap("east")
    live = ingest("live", "east")
    await_sources("east")
    traffic("east")
    open(T + "/old.pcap", "wb").write(
        struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)
        + b"".join(
            struct.pack("<IIII", int(time.time()) - 3600, i, len(f), len(f)) + f
            for i, f in enumerate(scan("10.77.0.1"))
        )
    )
    at(3)
    print(cli("ingest", "-r", f"{'other' if CONTROL else 'east'}={T}/old.pcap", t=30).stderr)
    try:
        print("the live ingress exits with", live.wait(4), log("live"))
        time.sleep(1)
        ingest("again", "east")
    except sp.TimeoutExpired:
        pass
    at(12)
    missing, _, count = finish()
    return missing and f"{len(missing)} alerts are missing, and {count['east']['missed']} frames were missed"


main(body)
