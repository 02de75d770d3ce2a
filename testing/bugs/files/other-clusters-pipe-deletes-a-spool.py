#!/usr/bin/env python3
"""One machine feeds two clusters from standard input, with one `--spool-dir`. The first's ingest is killed in an outage, with 1,200 frames spooled.

The second cluster's next ingest cannot decrypt them, and deletes them. They are in no count. The control gives that a folder of its own.
"""

import subprocess as sp
import time

from lib.base import CONTROL, D, S, T, main, say, spawn, until
from lib.clients import scans
from lib.frames import HEADER, records
from lib.local import N, sig, source, up


def pipe(cluster, spool):
    return spawn("ingest", S, "ingest", "--dir", cluster, "-r", "-", "--spool-dir", T + spool, stdin=sp.PIPE)


def body():
    up()
    up(d=T + "/other", workers=1)
    keepers, first = [name for name in N if name.startswith("keeper")], pipe(D, "/spool")
    first.stdin.write(HEADER + records(scans(0, 10)))
    first.stdin.flush()
    assert until(lambda: (source("-") or {}).get("accepted") == 300, 20, 0.1)
    sig("STOP", *keepers)
    first.stdin.write(records(scans(10, 40)))
    first.stdin.flush()
    time.sleep(3)
    first.kill()
    first.wait()
    pipe(T + "/other", "/own" if CONTROL else "/spool").communicate(HEADER + records(scans(0, 2)), 30)
    sig("CONT", *keepers)
    pipe(D, "/spool").communicate(HEADER, 30)
    until(lambda: source("-")["accepted"] == 1500, 5, 0.1)
    say(counts := [source("-")[it] for it in ("accepted", "refused")])
    return sum(counts) != 1500 and f"{1500 - sum(counts)} spooled frames are neither accepted nor refused"


main(body)
