#!/usr/bin/env python3
"""A tap starts beside a pipe, which then falls quiet. With a number, its sensor's clock is put back by so many seconds instead.

The tap's saved alerts wait for the pipe. So the status must name it and say what to do, a scan on the tap must be named within 15 s,
provisionally if need be, and that scan must be saved once the pipe is sealed. With `control` the pipe goes on, and nothing is named."""

import contextlib
import subprocess as sp
import sys
import threading
import time

from lib.base import CONTROL, D, S, log, main, spawn
from lib.clients import saved, scan, until, up
from lib.frames import HEADER, frame, records
from lib.local import cli, source, status, wait_for_taps
from lib.taps import veth


def feed(pipe, has_changed):
    step = next((int(word) for word in sys.argv[1:] if word != "control"), None)
    with contextlib.suppress(BrokenPipeError):  # An ingest that is sealed closes its pipe.
        while step or not has_changed.is_set():
            stamp = time.time() - (step if step and has_changed.is_set() else 0)
            pipe.stdin.write(records([(stamp, frame("10.7.0.1", "10.7.0.2", 40000, 443, 16))]))
            time.sleep(0.05)


def is_named():
    return any('"west"' in it and "seine ingest -i" in it and "seine seal" in it for it in status()["problems"])


def body():
    up("--shards", 8)
    wire, has_changed = veth("east"), threading.Event()
    pipe = spawn("pipe", S, "ingest", "--dir", D, "-r", "west=-", stdin=sp.PIPE, bufsize=0)
    pipe.stdin.write(HEADER)
    threading.Thread(target=feed, args=(pipe, has_changed), daemon=True).start()
    wait_for_taps("west")
    spawn("tap", S, "ingest", "--dir", D, "-i", "east", "--ring", "96MiB")
    spawn("follow", S, "alerts", "--dir", D, "--follow", "--provisional")
    wait_for_taps("east")
    if not CONTROL:
        has_changed.set()
    time.sleep(1)
    [wire.send(f) for _, f in scan(0, 0)]
    deadline = time.time() + 15
    if not (CONTROL or until(is_named, 10)):
        return f"the pipe is not named: {status()['problems']}"
    if not until(lambda: "address_scan" in log("follow"), deadline - time.time()):
        return "the scan is not named after 15 s"
    assert cli("seal", "west").returncode == 0
    return not (until(saved, 15) and source("east")["refused"] == 0) and "the scan is not saved"


main(body)
