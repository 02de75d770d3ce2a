"""One ingress takes a tap over from another, on the same interface or on a late copy of its mirror."""

import random
import threading
import time
from time import sleep
from typing import Any

from registry import PLAIN, SOCKET, case
from rig import ONE_WAY, Rig


def up_with_standby(r: Rig, delay: float, **traffic: Any) -> None:
    """A standby named `spare` captures a copy of `east` that is `delay` seconds late."""
    r.shifted = True
    r.up(copies={"east": ("late", delay)}, real=False, **traffic)
    r.ingest("spare", "east", "--standby", wire="late")


@case(PLAIN, SOCKET)
def ingress(r: Rig) -> None:
    r.up(ONE_WAY)
    with r.fault("pause 8 s", shows=True, rest=3):
        r.pause(8, "ret")
    with r.fault("cut 7 s", shows=True, rest=8):
        r.cut(7, "out")
    with r.fault("new one first", rest=1):
        r.ingest("east2", "east")
        r.procs["east"].wait(20)
    with r.fault("reload", rest=1):
        r.signal("HUP", "out")
        r.procs["out"].wait(20)
    r.ingest("spare", "ret", "--standby")
    sleep(4)
    with r.fault("kill beside a standby"):
        r.signal("KILL", "ret")


def standby(r: Rig, delay: float, **traffic: Any) -> None:
    """A standby on a late copy of the mirror takes over, steps back, and takes over again."""
    up_with_standby(r, delay, **traffic)
    loses = "east" if r.wires.repeats else ""
    sleep(6)
    with r.fault("kill writer", loses=loses, rest=2):
        r.signal("KILL", "east")
        sleep(5)
    with r.fault("writer returns", loses=loses, rest=2):
        r.start("east")
        sleep(9)
    with r.fault("pause writer", loses=loses, rest=2):
        r.pause(5, "east")
        sleep(2)
    with r.fault("writer returns", loses=loses, rest=2):
        r.signal("KILL", "east")
        r.start("east")
        sleep(9)
    with r.fault("stop writer", loses=loses):
        r.signal("TERM", "east")
        sleep(6)


@case()
def standby_late(r: Rig) -> None:
    standby(r, 1.5)


@case(PLAIN, SOCKET)
def standby_near(r: Rig) -> None:
    standby(r, 0.03, rate=2000)


@case()
def standby_slow(r: Rig) -> None:
    standby(r, 0.9, rate=1, period=0)


@case()
def standby_latest(r: Rig) -> None:
    """Low rate, and the standby's copy is as late as the manual allows."""
    standby(r, 1.95, rate=5, period=4, pings=False)


@case()
def standby_repeats(r: Rig) -> None:
    standby(r, 0.7, rate=100, period=0, repeats=True)


@case()
def standby_mixed(r: Rig) -> None:
    standby(r, 1.2, rate=200, period=3, repeats=True)


@case()
def standby_reordered(r: Rig) -> None:
    """The second copy has the same frames, but swaps neighbours that come in the same instant."""
    standby(
        r,
        0.05,
        rate=2000,
        distort=lambda frames: [f for k in range(0, len(frames), 2) for f in frames[k : k + 2][::-1]],
    )


@case()
def standby_swapped(r: Rig) -> None:
    """The second copy holds the last frame of each burst back until the next burst's first has passed."""
    held: list[bytes] = []

    def distort(frames: list[bytes]) -> list[bytes]:
        if len(frames) < 3 or not r.wires.running:
            out = held + frames
            held.clear()
            return out
        out = frames[:1] + held + frames[1:-1]
        held[:] = frames[-1:]
        return out

    standby(r, 0.05, rate=200, distort=distort)


@case()
def standby_outage(r: Rig) -> None:
    up_with_standby(r, 1.0)
    sleep(6)
    with r.fault("the writer dies in an outage", outage=True, rest=8):
        r.signal("STOP", "k1", "k2")
        sleep(7)
        r.signal("KILL", "east")
        sleep(7)
        r.signal("CONT", "k1", "k2")
    with r.fault("writer returns", rest=2):
        r.start("east")
        sleep(9)
    with r.fault("cut writer"):
        r.cut(6, "east")


@case(PLAIN, SOCKET)
def standby_drops(r: Rig) -> None:
    """The standby's own ring overflows just before it must take over."""
    r.shifted = True
    r.up(copies={"east": ("late", 0.4)}, real=False, rate=1000)
    r.wires.keep_to_one_core()
    writer = "east"
    for i, wire in enumerate(["late", "late", "east", "late"]):
        r.ingest(f"s{i}", "east", "--standby --ring 1MiB", wire=wire)
        sleep(5)
        with r.fault(f"kill the writer of a paused standby on {wire}", loses="east", rest=2):
            r.signal("STOP", f"s{i}")
            r.wires.flood("east", 10000, 200)
            sleep(0.8)
            r.signal("KILL", writer)
            sleep(i % 2 * 0.7)
            r.signal("CONT", f"s{i}")
            writer = f"s{i}"
            sleep(2)
            r.must("seal", "east", "--silent")
    # Twice, 0.3 s or more of the wire passed with only the paused standby to capture it.
    r.must_lose["east"] = 300


@case()
def fresh_standby(r: Rig) -> None:
    """The writer dies as its standby starts, on a copy that is late or early."""
    r.shifted = True
    r.up(copies={"east": ("late", 1.6)}, real=False)
    writer = "east"
    for i in range(6):
        with r.fault("kill the writer of a new standby", loses="east", rest=1):
            r.ingest(f"s{i}", "east", "--standby", wire="east" if i % 2 else "late")
            sleep(r.wires.random.uniform(0.2, 2.5))
            r.signal("KILL", writer)
            writer = f"s{i}"
            sleep(5)


@case()
def unheard_standby(r: Rig) -> None:
    """The writer is stopped while its standby is cut off or paused."""
    r.up(real=False)
    r.ingest("spare", "east", "--standby")
    sleep(4)
    with r.fault("stop the writer of a cut-off standby", rest=6):
        cut = threading.Thread(target=r.cut, args=(9, "spare"))
        cut.start()
        sleep(4)
        r.signal("TERM", "east")
        cut.join()
    r.start("east")
    sleep(5)
    with r.fault("stop both at once, and start one before they end", outage=True, rest=8):
        r.signal("STOP", "k1", "k2")
        sleep(2)
        r.signal("TERM", "east", "spare")
        sleep(1)
        r.ingest("third", "east")
        sleep(7)
        r.signal("CONT", "k1", "k2")


@case()
def spool_and_standby(r: Rig) -> None:
    """After an outage both a dead writer's spool and a standby hold the same frames."""
    up_with_standby(r, 1.8)
    sleep(6)
    with r.fault("the writer restarts in an outage", outage=True, rest=10):
        r.signal("STOP", "k1", "k2")
        sleep(5)
        r.crash(3, "east")
        sleep(5)
        r.signal("CONT", "k1", "k2")
    with r.fault("the writer restarts at once", rest=8):
        r.crash(0.3, "east")
    with r.fault("the standby restarts in an outage, and then the writer dies", outage=True, rest=10, loses="east"):
        r.signal("STOP", "k1", "k2")
        sleep(3)
        r.crash(0.5, "spare")
        sleep(4)
        r.signal("KILL", "east")
        r.mirror_lags.append((time.time(), 1.8))
        sleep(3)
        r.signal("CONT", "k1", "k2")
        sleep(5)
        r.must("seal", "east", "--silent")


@case()
def mirror_stops(r: Rig) -> None:
    """The writer's link goes down, and later its mirror has a hole, while the standby's copy goes on."""
    up_with_standby(r, 0.8)
    sleep(6)
    with r.fault("the standby's mirror has a hole just before the writer dies", rest=6):
        r.wires.muted.add("late")
        sleep(1)
        r.wires.muted.clear()
        sleep(1.5)
        r.signal("KILL", "east")
    with r.fault("writer returns", rest=10):
        r.start("east")
    with r.fault("the standby is paused as the writer dies", rest=8):
        r.signal("STOP", "spare")
        sleep(2)
        r.signal("KILL", "east")
        sleep(5)
        r.signal("CONT", "spare")


@case()
def seam(r: Rig, paths: str = "east:east", delay: float = 1.3) -> None:
    """Honest handshakes straddle a takeover by a standby whose copy is late, and the way back."""
    out, back = paths.split(":")
    r.shifted = True
    r.up(paths, copies={back: ("late", delay)}, real=False, pings=False)
    r.ingest("spare", back, "--standby", wire="late")
    sleep(6)
    with r.fault("kill writer", rest=4):
        r.wires.crowd(out, back, 1)
        r.signal("KILL", back)
        r.wires.crowd(out, back, 1)
    with r.fault("writer returns"):
        r.start(back)
        r.wires.crowd(out, back, 8)


@case()
def seam_near(r: Rig) -> None:
    seam(r, delay=0.5)


@case()
def seam_one_way(r: Rig) -> None:
    seam(r, "out:ret", 0.5)


@case()
def seam_one_way_late(r: Rig) -> None:
    seam(r, "out:ret", 1.3)


@case()
def ingress_storm(r: Rig, **traffic: Any) -> None:
    """Three ingresses on two copies of a mirror. One at a time is disturbed, so another always has every frame."""
    rand = random.Random(r.seed)
    up_with_standby(r, rand.uniform(0.01, 1.9), **traffic)
    r.ingest("third", "east", "--standby")
    sleep(6)
    end = time.time() + 50
    while time.time() < end:
        name, kind, t = (
            rand.choice(["east", "east", "spare", "third"]),
            rand.choice("kill pause cut term both leader".split()),
            rand.uniform(0.2, 6),
        )
        with r.fault(f"{kind} {name} {t:.1f}", rest=rand.uniform(0, 3)):
            match kind:
                case "kill":
                    r.crash(t, name)
                case "pause":
                    r.pause(t, name)
                case "cut":
                    r.cut(t, name)
                case "term":
                    r.signal("TERM", name)
                    r.procs[name].wait(30)
                case "both":
                    r.pause(t, "east", "third")
                case "leader":
                    r.pause(t, name, r.leader("journal"))
            sleep(1)
            r.start(*[n for n in ("east", "spare", "third") if r.procs[n].poll() is not None])
            sleep(2)


@case()
def ingress_storm_slow(r: Rig) -> None:
    ingress_storm(r, rate=0.7, period=0)
