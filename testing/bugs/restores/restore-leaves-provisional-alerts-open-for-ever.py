#!/usr/bin/env python3
"""West is away, and a forwarder has written provisional alerts of east's scans. The cluster is lost, and restored from a backup that has every saved alert.
The forwarder goes on, as backup.md says. Its provisional alerts are never confirmed or withdrawn. With `control`, the cluster returns with its data."""

import os
import signal

from lib.base import CONTROL, D, P, S, T, log, main, must, spawn, stop, until
from lib.live import await_sources, ingest, traffic, up
from lib.local import cli, key, parse_growing, status
from lib.taps import tap

EVE, EARLY = T + "/eve.json", T + "/provisional-eve.json"


def read(path):
    return parse_growing(path) if os.path.exists(path) else []


def still_open():
    last = {key(a): a for a in read(EARLY)}
    return {k for k, a in last.items() if "withdrawn" not in a["alert"]["metadata"]} - {*map(key, read(EVE))}


def body():
    up("--keepers", 1)
    tap("east", "west", witness=False)
    [ingest(n, n) for n in ("east", "west")]
    await_sources("east", "west")
    traffic("east")
    spawn("forward", S, "forward", "--dir", D, "--to", EVE, "--provisional")
    assert until(lambda: read(EVE), 30, 0.2)
    P["west"].send_signal(signal.SIGSTOP)
    assert until(lambda: len(still_open()) >= 20, 60, 0.2), "no provisional alerts"
    stop.set()
    must(cli("backup", "--to", T + "/backup"))
    for n in ("east", "west", "forward"):
        P[n].kill()
        P[n].wait()
    must(cli("down"))
    d = D if CONTROL else T + "/restored"
    if CONTROL:
        up("--keepers", 1)
        [must(cli("seal", n)) for n in ("east", "west")]
    else:
        must(cli("restore", "--from", T + "/backup", "--keepers", 1, "--workers", 2, "--memory", "1GiB", d=d))
    forward, before = spawn("forward", S, "forward", "--dir", d, "--to", EVE, "--provisional"), len(read(EVE))
    spawn("new", S, "ingest", "--dir", d, "-i", "north=east", "--ring", "96MiB")
    stop.clear()
    traffic("west", "east")
    assert until(lambda: len(read(EVE)) > before + 10 and not status(d)["waiting"], 60, 0.2), log("forward")
    until(lambda: not still_open(), 70, 0.5)
    print(log("forward")[-500:])
    assert forward.poll() is None
    return (
        still_open()
        and f"{len(still_open())} provisional alerts are neither confirmed nor withdrawn 70 s after the restore"
    )


main(body)
