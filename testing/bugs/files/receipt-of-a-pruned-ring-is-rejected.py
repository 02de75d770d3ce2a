#!/usr/bin/env python3
"""A ring is ingested, loses its oldest file, gains a new one and is ingested again with a receipt. `detect` with that receipt and the same folder lacks only
an earlier file, for which the manual gives exit code 3. It exits with 1, and skips none of the frames that the receipt lists as refused.
In `control` the first run has the files one by one."""

import os

from lib.base import CONTROL, S, T, main, sh
from lib.clients import ingest, pcap, saved, scans, up
from lib.local import key, parse


def body():
    up()
    ring, receipt = T + "/ring", T + "/receipt.json"
    files = [pcap(f"ring/{n}.pcap", scans(n * 100, 20)) for n in range(2)]
    for given in files if CONTROL else [ring]:
        ingest("-r", "east=" + given, "--wait")
    os.remove(files[0])
    # The source has ended, so the first scans of this file are late.
    pcap("ring/2.pcap", scans(120, 60))
    ingest("-r", "east=" + ring, "--wait", "--receipt", receipt)
    r = sh(S, "detect", "-r", "east=" + ring, "--receipt", receipt)
    print(r.stderr.strip())
    extra = set(map(key, parse(r.stdout))) - set(map(key, saved()))
    return (r.returncode != 3 or extra) and f"exit code {r.returncode}, and {len(extra)} alerts that the cluster lacks"


main(body)
