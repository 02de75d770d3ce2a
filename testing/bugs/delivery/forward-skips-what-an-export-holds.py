#!/usr/bin/env python3
"""The forwarder takes any `eve.json.*` with saved alerts for a rotated file, and silently skips all offsets that it spans.

While the forwarder is stopped, an analyst saves one search as eve.json.port_scans, and logrotate runs. After the restart the files
must hold each alert. `control` saves the search as port_scans.json.
"""

import os
import time

from lib.base import CONTROL, T, log, main
from lib.clients import EVE, T0, forward, forwarded, ingest, pcap, rotate, saved, scans, spans, until, up
from lib.frames import frame
from lib.local import cli


def feed(n):
    ports = [(T0 + n * 50 + 6 + i / 1000, frame(f"10.5.5.{n + 1}", "10.6.6.6", 40000, 100 + i, 2)) for i in range(30)]
    assert ingest("-r", "east=" + pcap("in.pcap", scans(n * 1000, 100) + ports), "--wait", quiet=True).returncode == 0
    return len(saved())


def body():
    up()
    p = forward()
    n = feed(0)
    assert until(lambda: len(forwarded().get("eve.json", [])) == n)
    p.terminate()
    p.wait()
    feed(1)
    feed(2)
    export = T + "/log/port_scans.json" if CONTROL else EVE + ".port_scans"
    open(export, "w").write(cli("alerts", "--rule", "port_scan").stdout)
    rotate("compress", "delaycompress")
    p = forward()
    total = feed(3)
    time.sleep(3)
    os.unlink(export)
    files = forwarded()
    missing = total - len({o for f in files.values() for o in f})
    print(f"log {total}, files {spans(files)}, exit {p.poll()}, warnings: {log('forward').count('WARN')}")
    return missing and p.poll() is None and f"{missing} of {total} alerts are in no forwarded file"


main(body)
