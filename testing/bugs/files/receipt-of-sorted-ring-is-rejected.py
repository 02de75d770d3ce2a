#!/usr/bin/env python3
"""A ring that is ingested with `--sort` as it gains files, each a little interleaved with the last, fails `detect --sort --receipt`.

`control` ingests it only once it is whole.
"""

from lib.base import CONTROL, S, T, main, sh
from lib.clients import ingest, pcap, scans, source, up


def body():
    up()
    frames, flags = scans(0, 120), ["-r", T + "/ring", "--sort", "--receipt", T + "/r.json"]
    for border in (1200, 2400):
        frames[border - 1], frames[border] = frames[border], frames[border - 1]
    for n in range(3):
        pcap(f"ring/{n}.pcap", frames[n * 1200 : n * 1200 + 1200])
        if n == 2 or not CONTROL:
            ingest(*flags, "--wait" if n == 2 else "--more")
    assert source("ring")["accepted"] == 3600
    r = sh(S, "detect", *flags)
    print(r.stderr)
    alerts = len(r.stdout.splitlines())
    return (
        r.returncode == 1 or alerts < 120
    ) and f"detect exits with {r.returncode}, with {alerts} alerts for 120 scans"


main(body)
