#!/usr/bin/env python3
"""A burst on a busy tap puts the cluster about 3 s behind, which it makes up by itself. Meanwhile scanners of 1,000 hosts each appear on
a quiet tap (80 frames a second otherwise). A tap may shed only if the cluster would need 10 s for the frames that wait. But the
quiet tap refuses a good part of its frames, and its scanners go unnamed, while the busy tap refuses none.
The worker gets its cores back at a lag of 8 s, or 4 s with `relieved`. With `unrelieved` it does only at the end, so the busy tap may shed and
cost alerts, but the quiet one still may not. With `control` the busy tap has no burst."""

import contextlib
import math
import os
import sys
import threading
import time

from lib.base import CONTROL, main, stop, until
from lib.live import at, await_sources, delays, finish, flood, ingest, scan, send, slow_worker, traffic, up, workers
from lib.local import N, follow, status
from lib.taps import counts, tap


def body():
    up("--worker-nodes", 1, "--memory", "3GiB", workers=1)
    neighbour = slow_worker(17)
    (worker,) = workers()
    tap("quiet")
    tap("busy", witness=False)
    follow()
    ingest("busy", "busy", ring="256MiB")
    ingest("quiet", "quiet")
    await_sources("busy", "quiet")
    traffic("quiet", filler=1, every=1)
    at(2)
    lags = [0]
    relief_at = 4 if "relieved" in sys.argv else math.inf if "unrelieved" in sys.argv else 8

    def relieve():
        """How far the burst carries depends on the machine, so the worker gets all cores back before the busy tap may shed."""
        neighbour.terminate()
        for thread in os.listdir(f"/proc/{N[worker]['pid']}/task"):
            with contextlib.suppress(ProcessLookupError):  # It has just ended.
                os.sched_setaffinity(int(thread), os.sched_getaffinity(0))
                os.setpriority(os.PRIO_PROCESS, int(thread), 0)

    def poll():
        while not stop.wait(0.2):
            lags.append(status()["lag_ms"] / 1000)
            if lags[-1] > relief_at >= max(lags[:-1]):
                relieve()

    def burst():
        for piece in range(30):
            if max(lags) < 2 and not CONTROL:
                flood("busy", 400_000, 0.5, "flows", piece)()

    threads = [threading.Thread(target=work, daemon=True) for work in (poll, burst)]
    [t.start() for t in threads]
    while not CONTROL and max(lags) < 1 and threads[1].is_alive():
        time.sleep(0.1)
    for k in range(12):
        send("quiet", scan(f"10.77.{k}.1", 1000))
        time.sleep(0.5)
    threads[1].join()
    time.sleep(4)
    if "unrelieved" in sys.argv:
        ended = time.time_ns()
        relieve()
        assert until(lambda: status()["saved_ns"] > ended, 60, 0.2), "the cluster does not catch up"
    missing, extra, count = finish()
    worst = max(delay for _, delay in delays())
    print(
        f"  busy {counts(finish.status, ['busy'])['busy']}\nthe cluster was at most {max(lags):.1f} s behind, and the latest alert took {worst} s"
    )
    refused = count["quiet"]["refused"]
    unnamed = {f"10.77.{k}.1" for k in range(12)} - {alert.get("src_ip") for alert in finish.saved}
    assert CONTROL or refused or max(lags) > 1, "the burst must put the cluster over 1 s behind"
    return [
        b
        for b in (
            refused and f"the quiet tap refused {refused} frames",
            unnamed and f"the quiet tap's scanners {unnamed} are not named",
            missing and (relief_at < 9 or max(lags) < 9) and f"{len(missing)} alerts are missing",
        )
        if b
    ]


main(body)
