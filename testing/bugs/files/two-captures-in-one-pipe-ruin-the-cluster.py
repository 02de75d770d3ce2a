#!/usr/bin/env python3
"""`zcat *.pcap.gz | seine ingest -r -` moves the cluster's time to the year 2055, and all later traffic is refused for good.

The second file's header reads as an empty frame whose stamp is the magic number, and damage follows it. The run may fail, but the
folder that is then given, as the user should have, and a capture of another source must be taken. With `last`, the trigger is a
file whose last frame alone has a wild stamp. `control` pipes only the first file.
"""

import subprocess as sp
import sys
import time

from lib.base import CONTROL, T, main, procs, sh
from lib.clients import T0, detect, ingest, pcap, saved, scan, scans, source, up
from lib.local import cli, key


def body():
    up()
    files = [pcap("ring/a.pcap", scans(0, 100)), pcap("ring/b.pcap", scans(200, 100))]
    west = pcap("west.pcap", scans(1000, 100))
    want = {key(x) for f in (T + "/ring", west) for x in detect("-r", f)}
    assert len(want) >= 300
    sh("gzip", *files)
    if "last" in sys.argv:
        ingest(
            "-r",
            "east=" + pcap("a.pcap", scans(0, 100) + scan(T0 + 9 * 365 * 86400, 999, 0 if CONTROL else 1)),
            "--more",
        )
    else:
        z = sp.Popen(["zcat", *(f + ".gz" for f in files[: 1 if CONTROL else 2])], stdout=sp.PIPE)
        procs.append(z)
        ingest("-r", "east=-", "--more", stdin=z.stdout)
    print("the cluster's time:", time.strftime("%Y-%m-%d", time.gmtime(source("east")["promised_ns"] / 1e9)))
    ingest("-r", f"east={T}/ring", "--wait")
    ingest("-r", west, "--wait")
    if not CONTROL:
        cli("down")
        up()
        ingest("-r", "new=" + west, "--wait")
    got = {key(x) for x in saved()}
    return want - got and f"{len(want - got)} of {len(want)} alerts are missing"


main(body)
