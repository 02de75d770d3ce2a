#!/usr/bin/env python3
"""The standby of a source's second or later file reads too far ahead, and starts again from the first frame when it takes over.

docs/guarantees.md: "A standby reads along, and has no such limit". The source has had one small file. A long one is ingested for
25 s beside a standby, and the writer is killed. Frames must be accepted again about 2 s later. `control` leaves the small file out.
"""

import gzip
import os
import time

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.clients import T0, ingest, pcap, scans, source, until, up
from lib.frames import HEADER, records


def body():
    up()
    big = T + "/big.pcap.gz"
    arp = b"\xff" * 6 + b"\4" * 6 + b"\x08\x06" + bytes(1400)
    member = gzip.compress(records([(T0 + 10, arp)] * 20000), 6)
    with open(big, "wb") as f:
        f.write(gzip.compress(HEADER))
        [f.write(member) for _ in range(6000)]
    if not CONTROL:
        ingest("-r", "east=" + pcap("small.pcap", scans(0, 100) * 1 + [(T0 + 6, arp)] * 20000 * 20), "--more")
        os.unlink(T + "/small.pcap")
    run = [S, "ingest", "--dir", D, "-r", "east=" + big]
    writer = spawn("writer", *run)
    time.sleep(1)
    spawn("standby", *run, "--standby")
    time.sleep(25)
    assert writer.poll() is None, "the file was too short"
    writer.kill()
    killed = time.time()
    time.sleep(1)
    at = source("east")["accepted"]
    assert until(lambda: time.sleep(0.2) or source("east")["accepted"] > at, 100), log("standby")
    gap = time.time() - killed
    print(f"killed after {at} frames; the next were accepted {gap:.1f} s later")
    return gap > 8 and f"the takeover took {gap:.1f} s"


main(body)
