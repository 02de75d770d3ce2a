#!/usr/bin/env python3
"""Under `--memory 256MiB`, with the store's state near its share, a keeper is restarted and then rebuilds another that has lost its disk.
Its resident memory passes the limit. Argument: `control` leaves both faults out."""

import collections
import glob
import shutil
import time

from lib.base import CONTROL, D, S, main, say, spawn
from lib.core import cli, data, sig, status, up
from lib.local import N, start

peaks = collections.Counter()


def measure():
    for n in N:
        peaks[n] = max(
            peaks[n],
            next(int(line.split()[1]) >> 10 for line in open(f"/proc/{N[n]['pid']}/status") if "VmHWM" in line),
        )


def body():
    up("--memory", "256MiB")
    spawn(
        "ingest",
        S,
        "ingest",
        "--dir",
        D,
        "-r",
        "gen:rate=100k,seconds=80,read=50%,flood=16k,attacks=none",
        "--pace",
        "realtime",
    )
    time.sleep(40)
    for k, is_wiped, rest in [("keeper-1", False, 8), ("keeper-3", True, 6), ("keeper-2", True, 6)]:
        measure()
        assert cli("keepers", "wait").returncode == 0
        if not CONTROL:
            sig("KILL", k)
            [shutil.rmtree(group) for group in glob.glob(data(k) + "/*/") if is_wiped]
            start(k)
        time.sleep(rest)
    measure()
    say("peaks in MiB:", dict(peaks), status()["memory"])
    return max(peaks.values()) > 256 and f"a node took {max(peaks.values())} MiB of 256"


main(body)
