#!/usr/bin/env python3
"""An ingress is killed 25 s into a compressed file, and run again at once. It reads the file from its start, so no frame is
accepted within the 15 s of recovery. With `control`, it is killed after 2 s."""

import gzip
import time

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.clients import T0, source, until, up
from lib.frames import HEADER, records


def body():
    up()
    arp = b"\xff" * 6 + b"\4" * 6 + b"\x08\x06" + bytes(1400)
    member = gzip.compress(records([(T0, arp)] * 20000))
    with open(T + "/long.pcap.gz", "wb") as f:
        f.writelines([gzip.compress(HEADER), *[member] * 6000])
    run = [S, "ingest", "--dir", D, "-r", f"east={T}/long.pcap.gz"]
    first = spawn("first", *run)
    time.sleep(2 if CONTROL else 25)
    assert first.poll() is None, "the file was too short"
    first.kill()
    second = spawn("second", *run)
    time.sleep(1)
    accepted = source("east")["accepted"]
    has_resumed = until(lambda: time.sleep(0.3) or source("east")["accepted"] > accepted, 14)
    assert second.poll() is None, log("second")
    return not has_resumed and f"it is still reading the {accepted} frames that were accepted"


main(body)
