"""Wrong clocks on ingresses and keepers."""

import time
from time import sleep

from registry import PLAIN, SOCKET, case
from rig import ONE_WAY, Rig


def check_time(r: Rig) -> None:
    ahead = r.status()["horizon_ns"] / 1e9 - time.time()
    if ahead > 1:
        r.notes.append(f"time: packet time is {ahead:.0f} s ahead")


@case(PLAIN, SOCKET)
def clocks(r: Rig) -> None:
    r.skew("ret", 3600)
    r.skew("east", -86400)
    r.skew("k2", 365 * 86400)
    r.up(ONE_WAY, real=False)
    with r.fault("an ingress's clock jumps"):
        r.skew("east", 365 * 86400)
        sleep(3)
        r.skew("ret", -5)
    with r.fault("the wrong keeper leads", rest=2):
        r.pause(4, "k1")
        sleep(3)
        r.pause(4, "k3")
    with r.fault("a wrong clock spools through an outage", outage=True, loses="east", rest=10):
        r.signal("STOP", "k1", "k3")
        r.crash(0, "east")
        sleep(4)
        r.signal("KILL", "east")
        r.skew("east", 0)
        r.start("east")
        sleep(3)
        r.signal("CONT", "k1", "k3")
    check_time(r)


@case(PLAIN, SOCKET)
def spool_from_wrong_clock(r: Rig, first: float = 3600, second: float = 0) -> None:
    """In an outage the replies' tap passes through two ingresses whose clocks differ. Their captures overlap."""
    r.skew("ret2", first)
    r.skew("ret3", second)
    r.up(ONE_WAY, real=False, period=0.3)
    with r.fault("two successors in an outage", outage=True, rest=12):
        r.signal("STOP", *r.keepers)
        sleep(1)
        for old, new in (("ret", "ret2"), ("ret2", "ret3")):
            r.ingest(new, "ret")
            sleep(2)
            r.signal("KILL", old)
            sleep(3)
        r.signal("CONT", *r.keepers)
    check_time(r)


@case()
def spool_to_wrong_clock(r: Rig) -> None:
    spool_from_wrong_clock(r, 0, -365 * 86400)


@case()
def keepers_clocks(r: Rig) -> None:
    for k in ("k1", "k2", "k3"):
        r.skew(k, 0)
    r.up(ONE_WAY, real=False)
    with r.fault("one keeper's clock jumps a year, and it restarts", rest=3):
        r.skew("k1", 365 * 86400)
        sleep(3)
        r.crash(0, "k1")
        sleep(3)
        r.must("keepers", "wait")
    for other in ("k2", "k3"):
        with r.fault("another keeper dies", rest=3):
            r.crash(8, other)
            sleep(2)
            r.must("keepers", "wait")
    with r.fault("all restart", outage=True, rest=8):
        r.crash(1, *r.keepers)
    check_time(r)


@case()
def all_clocks_back(r: Rig) -> None:
    for k in ("k1", "k2", "k3"):
        r.skew(k, 0)
    r.up(real=False, period=3)
    with r.fault("all keepers restart with clocks 3 s behind", outage=True, rest=15):
        r.signal("KILL", *r.keepers)
        for k in r.keepers:
            r.skew(k, -3)
        r.start(*r.keepers)
        sleep(2)
    r.stamps_fall_behind = True
