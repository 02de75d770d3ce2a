#!/usr/bin/env python3
"""A tcpdump pipe is ingested beside a tap. The tap's ingress is paused for 6 s, so alerts wait and the pipe uses up its credit, which is tuned low
to keep the traffic small. A pipe without --shed must then wait, and lose nothing. With `control` nothing is paused."""

import subprocess as sp
import threading
import time

from lib.base import CONTROL, main
from lib.base import procs as everything
from lib.record import catch_up, ingest, run, sig, tap, until, up
from lib.small import compare, scanners, source


def body():
    up(rules=None, flags="--tune file_credit_bytes=20000")
    tap("east", "west")
    ingest("e", "east")
    until(lambda: source("east"), 20, "east")
    line = "tcpdump -Z root -U --immediate-mode -s 200 -B 65536 -i west -w -"
    everything.append(dump := sp.Popen(line.split(), stdout=sp.PIPE, stderr=sp.PIPE))
    assert any(b"listening" in row for row in dump.stderr)
    assert run("expect", "expect --dir c west").wait(20) == 0
    run("pipe", "ingest --dir c/access/ingress -r west=-", stdin=dump.stdout)
    time.sleep(2)
    stop = threading.Event()
    scanners("east", 1, stop=stop)
    scanners("west", 2, every=0.05, stop=stop)
    time.sleep(2)
    CONTROL or sig("STOP", "e")
    time.sleep(6)
    sig("CONT", "e")
    time.sleep(2)
    stop.set()
    time.sleep(1)
    dump.terminate()  # Time passes a quiet pipe only once it has ended.
    catch_up()
    missing, _ = compare()
    return missing and f"{len(missing)} scans are not named, and {source('west')['refused']} frames were refused"


main(body)
