#!/usr/bin/env python3
"""A tap's old captures are replayed with `--more`, and the tap then goes live under the same source name. Control takes the file's
finished ingest for a writer that may only be cut off, so the live ingress is never chosen. No frame is accepted and no alert comes,
while the status says "Keeping up" and the ingress says nothing. With `killed` the replay is killed instead, and a second tap runs:
the first tap's frames of 10 s are then refused as late. With `control` the replay ends its source."""

import struct
import subprocess as sp
import sys
import time

from lib.base import CONTROL, D, S, T, log, main, spawn, stop
from lib.live import at, delays, ingest, problems, scan, scans, source, traffic, up
from lib.local import cli, follow, status
from lib.taps import sent, tap


def body():
    is_killed = "killed" in sys.argv
    taps = ["east", "west"] if is_killed else ["east"]
    up()
    tap(*taps, witness=False)
    follow()
    capture = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(
        struct.pack("<IIII", int(time.time()) - 3600, i, len(f), len(f)) + f for i, f in enumerate(scan("10.77.0.1"))
    )
    if is_killed and not CONTROL:
        replay = spawn("replay", S, "ingest", "--dir", D, "-r", "east=-", stdin=sp.PIPE)
        replay.stdin.write(capture)
        replay.stdin.flush()
        deadline = time.time() + 20
        while not (source("east") or {}).get("accepted"):
            assert time.time() < deadline, "the replay did not start"
            time.sleep(0.2)
        replay.kill()
    else:
        open(T + "/monday.pcap", "wb").write(capture)
        assert cli("ingest", "-r", f"east={T}/monday.pcap", *([] if CONTROL else ["--more"])).returncode == 0
    live = ingest("live", *taps)
    time.sleep(3)
    traffic(*taps)
    at(25)
    stop.set()
    at(29)
    assert live.poll() is None, log("live")
    st, named = status(), len(delays())
    east = source("east", st)
    print(f"ingress said {log('live')!r}; problems {problems(st)}; keeping_up {st['keeping_up']}")
    print(f"east is {east['standing']}: sent {sent['east']}, accepted {east['accepted']}, refused {east['refused']}")
    return named < len(scans) and f"only {named} of {len(scans)} scanners are named"


main(body)
