#!/usr/bin/env python3
"""A run that is refused still ends the healthy writer (K25; docs/input.md: "A run that is still reading that file goes on").

Yesterday's file was ingested, and today's capture is being piped in. Then somebody pipes yesterday's file in again (`zcat old.gz | seine ingest`).
With `start`, they give a copy of the start of today's. `control` gives yesterday's file by its name.
"""

import subprocess as sp
import sys
import time

from lib.base import CONTROL, D, S, log, main, spawn
from lib.clients import ingest, pcap, scans, source, until, up
from lib.frames import HEADER, records


def body():
    up()
    old, today = scans(0, 20), scans(100, 40)
    path = pcap("old.pcap", old)
    ingest("-r", "east=" + path, "--more", "--wait")
    writer = spawn("writer", S, "ingest", "--dir", D, "-r", "east=-", stdin=sp.PIPE)
    writer.stdin.write(HEADER + records(today[:600])), writer.stdin.flush()
    assert until(lambda: source("east")["accepted"] == len(old) + 600 and source("east")["attended"])
    if CONTROL:
        second = ingest("-r", "east=" + path)
    elif "start" in sys.argv:
        second = ingest("-r", "east=" + pcap("start.pcap", today[:300]))
    else:
        second = ingest("-r", "east=-", stdin=sp.Popen(["cat", path], stdout=sp.PIPE).stdout)
    assert second.returncode == 1
    time.sleep(0.5)
    try:
        writer.stdin.write(records(today[600:])), writer.stdin.close()
    except BrokenPipeError:
        pass
    code, accepted = writer.wait(30), source("east")["accepted"]
    print(log("writer"))
    return (
        code or accepted != len(old + today)
    ) and f"the healthy run exited with {code}; {accepted} of {len(old + today)} accepted"


main(body)
