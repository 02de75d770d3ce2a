#!/usr/bin/env python3
"""An ingest whose input breaks off ends the source, so the run that resumes it has a second of frames refused as `late`.

A capture comes through a pipe, and the sender dies in the middle of a frame, as when ssh loses its link. With `file` it is a file
whose copy was not yet whole. The same command is run again on all of it. `control` kills the ingest instead, which resumes exactly.
"""

import subprocess as sp
import sys
import time

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.clients import detect, ingest, pcap, saved, scans, source, up
from lib.local import key


def body():
    up()
    a = pcap("a.pcap", scans(0, 200))
    data = open(a, "rb").read()
    half = data[: len(data) // 2]
    if "file" in sys.argv and not CONTROL:
        open(T + "/b.pcap", "wb").write(half)
        ingest("-r", f"east={T}/b.pcap")
        time.sleep(1)
        ingest("-r", "east=" + a, "--wait")
    else:
        p = spawn("first", S, "ingest", "--dir", D, "-r", "east=-", stdin=sp.PIPE)
        p.stdin.write(half)
        p.stdin.flush()
        time.sleep(2)
        p.kill() if CONTROL else p.stdin.close()
        p.wait()
        print(f"first run: exit {p.returncode}\n   {log('first').strip()}")
        time.sleep(1)
        ingest("-r", "east=-", "--wait", stdin=open(a))
    want, got, s = {key(x) for x in detect("-r", a)}, {key(x) for x in saved()}, source("east")
    assert len(want) >= 200
    print(f"frames 6000, accepted {s['accepted']}, refused {s['refused']}; reference {len(want)}, log {len(got)}")
    return want - got and f"{len(want - got)} of {len(want)} alerts are missing"


main(body)
