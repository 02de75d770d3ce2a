#!/usr/bin/env python3
"""A flood fills the state, so a tap's frames are refused as `no_memory`. Meanwhile its ingress is handed over, ten times. `detect --receipt` on tcpdump's
capture must give the cluster's alerts: the receipt must name just the frames that were refused.
None may count as `missed`, since two ingresses captured one interface. With `control` there is no handover."""

import os
import time

from lib.base import CONTROL, main, say
from lib.checker import key, whole
from lib.record import MEMORY, alerts, detect, ingest, procs, sent, sig, status, stop_dumps, tap, until, up, wire
from lib.small import source


def body():
    MEMORY[:] = ["64MiB"] * 2
    up()
    tap("east")
    ingest("e0", "east")
    until(lambda: source("east"), 20, "east")
    time.sleep(1)
    last = "e0"
    w = wire(["east"], seconds=100, rate=3000, reads=100, gen="rate=1k,attacks=none,flood=8k")
    for n in range(1, 1 + int(os.environ.get("HANDOVERS", 10))):
        until(lambda: status().get("refusing") == "no_memory", 40, "full memory")
        time.sleep(1 + n % 3 * 0.07)
        if not CONTROL:
            ingest(f"e{n}", "east")
            procs[last].wait(30)
            last = f"e{n}"
    w.terminate()
    total = sent(w)
    assert stop_dumps() == total
    time.sleep(2)
    sig("TERM", last)
    procs[last].wait(30)
    time.sleep(2)
    s, saved, ref = source("east"), alerts(), detect("-r", "east=east.pcap", "--receipt", last + ".receipt")
    say(total, {k: s[k] for k in ("accepted", "refused", "kernel_drops", "missed")})
    assert not s["kernel_drops"], "the machine is too slow"
    got, want = set(map(whole, saved)), set(map(whole, ref))
    keys = set(map(key, saved)) ^ set(map(key, ref))
    say(
        f"log {len(got)}, reference {len(want)}; {len(want - got)} of the reference's are not in the log, and {len(keys)} keys are in only one"
    )
    return (
        (got != want or s["missed"])
        and f"with the receipt, the reference differs from the cluster in {len(got ^ want)} records; {s['missed']} frames count as missed"
    )


main(body)
