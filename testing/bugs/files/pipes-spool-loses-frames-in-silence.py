#!/usr/bin/env python3
"""A pipe's ingest spools 10 scans in an outage, and is killed. One byte of its first spool file is damaged. The next ingest deletes
that file and the nine sound ones behind it. It prints no word of that, and the 300 frames are in no count.
With `file`, nothing is damaged: the source is sealed and gets one file before its next pipe.

control: nothing is damaged, or no file comes between."""

import glob
import subprocess as sp
import sys
import time
from pathlib import Path

from lib.base import CONTROL, D, S, log, main, must, spawn
from lib.clients import T0, pcap, scan, source, until, up
from lib.frames import HEADER, records
from lib.local import N, cli, sig, start, status


def ingest(name, *flags):
    return spawn(name, S, "ingest", "--dir", D, "-r", "west=-", "--shed", *flags, stdin=sp.PIPE, bufsize=0)


def body():
    up()
    pipe, offered = ingest("pipe"), 360
    pipe.stdin.write(HEADER + records(scan(T0, 0)))
    assert until(lambda: status()["packets"]["accepted"] >= 30)
    keepers = [name for name in N if "keeper" in name]
    time.sleep(0.5)
    sig("KILL", *keepers)
    for nth in range(1, 11):
        pipe.stdin.write(records(scan(T0 + 2 * nth, nth)))
        time.sleep(0.25)
    time.sleep(1)
    pipe.kill()
    start(*keepers)
    must(cli("seal", "west"))
    if not CONTROL and "file" in sys.argv:
        must(cli("ingest", "-r", "west=" + pcap("between.pcap", scan(T0 + 25, 15))))
        offered += 30
    elif not CONTROL:
        first = Path(min(it for it in glob.glob(D + "/data/spool/all.pipes/*") if not it.endswith("lock")))
        data = bytearray(first.read_bytes())
        data[len(data) // 2] ^= 1
        first.write_bytes(data)
    again = ingest("again", "--wait")
    again.communicate(HEADER + records(scan(T0 + 30, 20)), 30)
    west = source("west")
    lost = offered - west["accepted"] - west["refused"] - west.get("missed", 0)
    said = log("again")
    return (
        lost
        and "spool" not in said
        and f"{lost} frames are in no count; it exits with {again.returncode} and says {said!r}"
    )


main(body)
