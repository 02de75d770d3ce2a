#!/usr/bin/env python3
"""A tap has a writer and a sound standby, which captures every frame. While the keepers are down, the writer is paused for 20 s, and its ring overflows.
It then sends its own frames, drops and all. With `control`, the writer is killed and restarted instead, and the standby fills the gap.
With `stutter` the keepers stay up, and a writer with a ring of 8 MiB is paused five times for 1.45 s. Its control pauses it for 4 s."""

import signal
import sys
import time

from lib.base import CONTROL, P, T, main, must, say, sh, stop, until
from lib.live import await_sources, ingest, keepers, scans, source, traffic, up
from lib.local import cli, parse, sig, start, status
from lib.taps import tap

STUTTER = "stutter" in sys.argv


def writer():
    ingest("writer", "east=a", ring="8MiB" if STUTTER else "96MiB", flags=["--spool-dir", T + "/a"])


def pause(seconds):
    P["writer"].send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    P["writer"].send_signal(signal.SIGCONT)


def body():
    up("--keepers", 1)
    tap("a", "b", witness=False)
    must(sh("ip", "addr", "add", "192.168.1.1/24", "dev", "a"))  # A packet socket, whose ring fills under any traffic.
    writer()
    await_sources("east")
    ingest("standby", "east=b", flags=["--spool-dir", T + "/b", "--standby"])
    assert until(lambda: source("east")["standbys"], 30, 0.2)
    traffic("a", filler=5, copies={"a": ["b"]})
    assert until(lambda: status()["alerts"] >= 10, 30, 0.2)
    if STUTTER:
        for _ in range(5):
            pause(4 if CONTROL else 1.45)
            time.sleep(3)
    else:
        sig("KILL", *keepers())
        time.sleep(2)
        if CONTROL:
            P["writer"].kill()
            time.sleep(20)
            writer()
        else:
            pause(20)
        time.sleep(3)
        start(*keepers())
    time.sleep(8)
    stop.set()
    end = time.time() + 2
    assert until(lambda: status().get("saved_ns", 0) > end * 1e9, 40, 0.2)
    named, east = {a["src_ip"] for a in parse(cli("alerts").stdout)}, source("east")
    say({k: east[k] for k in ("accepted", "refused", "missed", "kernel_drops", "standbys")})
    lost = [c for c in scans if c not in named]
    return (
        lost
        and f"{len(lost)} of {len(scans)} scans are never named, and {east['kernel_drops']} frames count as dropped"
    )


main(body)
