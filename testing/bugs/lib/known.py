"""For the scripts on recorded faults: scanners and honest clients on taps, and wrong clocks."""

import os
import signal
import struct
import threading
import time
from functools import partial

from . import base, local, taps
from .base import D, T, sh, spawn, stop
from .frames import frame, scan
from .local import N, cli, parse, status
from .local import verdict as verdict
from .reference import detect, difference, whole_captures
from .taps import send, wires

t0 = time.time()


up = partial(local.up, memory=None)


def sig(s, *names):
    [os.kill(N[n]["pid"], getattr(signal, "SIG" + s)) for n in names]
    time.sleep(0.2)


def ingest(name, n, *flags, ring="96MiB", **k):
    return spawn(
        name,
        base.S,
        "ingest",
        "--dir",
        D,
        "-i",
        f"{n}={n}",
        "--ring",
        ring,
        "--receipt",
        f"{T}/{name}.json",
        *flags,
        **k,
    )


def traffic(out="east", back="east", every=0.5, more=lambda i: None):
    """Each round: a SYN scanner 10.1.x.x, and an honest client 10.2.x.x whose 30 SYNs are all answered 10 ms later."""
    global t0
    t0 = time.time()

    def run():
        i = 0
        while not stop.wait(max(0, t0 + i * every - time.time())):
            c, to = f"10.2.{i % 250}.{1 + i // 250}", [f"10.201.{j}.9" for j in range(30)]
            send(out, scan(f"10.1.{i % 250}.{1 + i // 250}") + [frame(c, s, 41000, 22, 2) for s in to])
            time.sleep(0.01)
            send(back, [frame(s, c, 22, 41000, 18, 5, 2) for s in to])
            send(out, [frame(c, s, 41000, 22, 16, 2, 6) for s in to])
            more(i)
            i += 1

    threading.Thread(target=run, daemon=True).start()


def at(s):
    time.sleep(max(0, t0 + s - time.time()))


def finish(settle=4, rules=()):
    """Returns the reference's keys that the log lacks, the log's that the reference lacks, and each tap's count of frames."""
    stop.set()
    time.sleep(settle)
    finish.status, finish.saved = status(), parse(cli("alerts").stdout)
    reference, count = detect(whole_captures(), rules), taps.counts(finish.status, wires)
    print(f"{count}\nstatus: {verdict()}")
    return *difference(reference, finish.saved), count


def wrong_clock(name, seconds):
    """The environment of a process on a machine whose clock is off. This machine's clock is not touched."""
    sh("gcc", "-O2", "-shared", "-fPIC", "-o", f"{T}/{name}.so", base.LIB + "/skew.c", "-lpthread")
    open(f"{T}/{name}.skew", "wb").write(struct.pack("<q", int(seconds * 1e9)))
    return {**os.environ, "LD_PRELOAD": f"{T}/{name}.so", "SKEW_FILE": f"{T}/{name}.skew"}
