#!/usr/bin/env python3
"""After `seine seal` on an unfinished file, a file that overlaps its last second counts twice unless it has the very last frame.

A client has 12 refused logins, and a rule names it at 20. The next file repeats them, and goes on. By default it is a copy in
microseconds of a capture in nanoseconds. With `filtered` it has the same stamps, but only the FTP traffic.
`control` makes it an exact copy.
"""

import struct
import subprocess as sp
import sys

from lib.base import CONTROL, D, S, main, spawn
from lib.clients import T0, counting_rule, ftp, ingest, pcap, saved, source, until, up
from lib.frames import HEADER, frame
from lib.local import cli, meta, status

IS_FILTERED = "filtered" in sys.argv and not CONTROL
IS_COARSE = not IS_FILTERED and not CONTROL


def fine(timed):
    parts = ((divmod(round(t * 1e6), 10**6), p) for t, p in timed)
    return b"".join(struct.pack("<IIII", s, us * 1000 + 7, len(p), len(p)) + p for (s, us), p in parts)


def accepted():
    return sum(s["accepted"] for s in status()["sources"] if s["name"] == "tap")


def body():
    up(*counting_rule())

    def other(t):
        return (T0 + t, frame("10.5.5.5", "10.6.6.6", 5000, 80, 16))

    hold = pcap("hold.pcap", [other(0), other(0.001)])
    ingest("-r", hold, "--more")  # A second tap, which waits for its next file.
    start = [other(1), other(1.001), other(1.002)]
    logins = [x for n in range(12) for x in ftp(T0 + 5 + n / 50, "10.1.1.1", 3000 + n, b"u%d" % n, b"p%d" % n)]
    last, later = [other(5.5)], ftp(T0 + 7, "10.2.2.2", 3000, b"u", b"p")
    header = struct.pack("<I", 0xA1B23C4D) + HEADER[4:]
    first = spawn("first", S, "ingest", "--dir", D, "-r", "tap=-", stdin=sp.PIPE)
    for data, count in ((header + fine(start), 3), (fine(logins + last), 4 + len(logins))):
        first.stdin.write(data)
        first.stdin.flush()
        assert until(lambda count=count: accepted() == count)
    first.kill()
    first.wait()
    assert cli("seal", "tap").returncode == 0
    assert until(lambda: source("tap")["standing"] == "ended")
    again = logins + ([] if IS_FILTERED else last) + later
    path = pcap("next.pcap", again)
    if not IS_COARSE:
        open(path, "wb").write(header + fine(again))
    ingest("-r", "tap=" + path, "-r", hold, "--wait")
    extra, named = accepted() - count - len(later), [a for a in saved() if meta(a, "rule") == "refusals"]
    assert extra >= 0
    return extra and f"{extra} frames counted twice, and {len(named)} alert for 12 logins at a threshold of 20"


main(body)
