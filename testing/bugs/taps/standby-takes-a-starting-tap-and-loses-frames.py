#!/usr/bin/env python3
"""An ingress and its standby on another copy of the mirror start together, and the first frames come once every source is open.
Control gives a source to the standby because its capture began a moment earlier, though the writer is healthy. No frame ties the two
captures, so up to 2.25 s of frames that both have captured are given up. With `control` the standby starts after the writer."""

import time

from lib.base import CONTROL, T, main, stop
from lib.live import at, gaps, ingest, source, traffic, up
from lib.local import status
from lib.taps import counts, tap


def await_open(names):
    deadline = time.time() + 30
    while not set(names) <= {s["name"] for s in status().get("sources", [])}:
        assert time.time() < deadline, "the sources did not open"
        time.sleep(0.05)


def attempt(names):
    stop.clear()
    tap(*names, *[n + "b" for n in names], witness=False)
    if CONTROL:
        writer = ingest("writer", *names, ring="16MiB")
        await_open(names)
        time.sleep(1)
    copies = [f"{n}={n}b" for n in names]
    standby = ingest("standby", *copies, flags=["--standby", "--spool-dir", T + "/standby"], ring="16MiB", races=True)
    if not CONTROL:
        writer = ingest("writer", *names, ring="16MiB")
    await_open(names)
    time.sleep(0.7)
    traffic(*names, filler=3, copies={n: [n + "b"] for n in names})
    at(6)
    stop.set()
    at(9)
    assert writer.poll() is None and standby.poll() is None
    st = status()
    for process in (standby, writer):
        process.terminate()
        process.wait(30)
    lost = {n: (c["uncounted"], gaps(source(n, st))) for n, c in counts(st, names).items() if c["uncounted"]}
    print(lost)
    return {n: loss for n, loss in lost.items() if loss[1]}


def body():
    up()
    for turn in "abc":
        if lost := attempt([f"{turn}{i}" for i in range(6)]):
            return f"{len(lost)} of 6 taps lost frames with no fault: {[frames for frames, _ in lost.values()]}"


main(body)
