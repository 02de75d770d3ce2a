#!/usr/bin/env python3
"""A busy tap's only ingress is killed again and again, once just after its start. Every frame must be accepted once, with no gap.
A clean stop must then leave no process behind.

`outage`: the keepers are down meanwhile.
`resized`: each ingress asks for a ring of another size.
`overflow`: the ring is too small for the longest absence, so frames are dropped, and each of those must be counted once.
`socket`: the interface has an address, so it is read through a packet socket.
`tiny`: with both of those, a quarter of the ring holds no whole batch. The frames that a crash then costs must be counted.
`counting`: on a socket, each kill comes just as the kernel has answered with its count of frames, which it then forgets.
`control`: no ingress is killed."""

import contextlib
import os
import sys
import time

from lib.base import CONTROL, LIB, T, holders, main, must, sh, until
from lib.live import await_sources, finish, gaps, ingest, keepers, source, traffic, up
from lib.local import sig, start
from lib.taps import tap

# For how long each ingress runs, and for how long there is none after it.
LIVES = [(2.03, 0), (1.55, 0.3), (0, 0), (2.28, 4), (1.71, 0)]
COUNTING = "counting" in sys.argv


def ring(nth):
    if "overflow" in sys.argv:
        # A socket uses its ring up by time, and a quarter of it must hold a batch.
        return "16MiB" if "socket" in sys.argv and "tiny" not in sys.argv else "1MiB"
    return f"{96 + 64 * (nth % 2) * ('resized' in sys.argv)}MiB"


@contextlib.contextmanager
def one_core():
    """For the threads that start meanwhile. Each core has a block beside the ring, so a sender that roams over ten overflows nothing."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(cores)])
    yield
    os.sched_setaffinity(0, cores)


def start_ingress(nth):
    preload = {"LD_PRELOAD": T + "/killed_counting.so", "KILL_FILE": f"{T}/kill-{nth}"}
    return ingest(f"ingress-{nth}", "east", ring=ring(nth), env=os.environ | (preload if COUNTING else {}))


def body():
    COUNTING and must(sh("gcc", "-shared", "-fPIC", "-o", T + "/killed_counting.so", LIB + "/killed_counting.c"))
    up()
    tap("east")
    "socket" in sys.argv and must(sh("ip", "address", "add", "192.0.2.1/32", "dev", "east"))
    ingress = start_ingress(0)
    await_sources("east")
    with one_core() if "overflow" in sys.argv else contextlib.nullcontext():
        traffic("east", filler=100)
    "outage" in sys.argv and sig("KILL", *keepers())
    for nth, (life, absence) in enumerate([] if CONTROL else LIVES, 1):
        time.sleep(life)
        open(f"{T}/kill-{nth - 1}", "w").close() if COUNTING else ingress.kill()
        ingress.wait()
        time.sleep(absence)
        ingress = start_ingress(nth)
    "outage" in sys.argv and start(*keepers())
    until(lambda: source("east").get("promised_ns", 0) > (time.time() - 1) * 1e9, 60, 0.2)
    missing, extra, count = finish()
    east, listed = count["east"], gaps(source("east"))
    assert len(holders()) == 1, "the ring has no holder"
    ingress.terminate()
    ingress.wait(30)
    if not until(lambda: not holders(), 10, 0.1):
        return "a holder outlives a clean stop"
    if "overflow" in sys.argv and not CONTROL:
        assert east["kernel_drops"], "nothing was dropped"
        lost = east["kernel_drops"] + east["missed"] * ("tiny" in sys.argv)
        return east["accepted"] + lost != east["sent"] and f"frames are miscounted: {east}"
    is_whole = east["accepted"] == east["sent"] and not (missing or extra or listed)
    return not is_whole and f"{len(missing)} alerts are missing and {len(extra)} are extra: {east}, {listed}"


main(body)
