"""Taps that go missing, which must accuse no honest host."""

import os
import struct
import subprocess as sp
import threading
import time
from time import sleep

from registry import LEAVING, PLAIN, SOCKET, case
from rig import ONE_WAY, Rig
from wire import tcp


@case(PLAIN, LEAVING)
def crash_alone(r: Rig) -> None:
    r.up(ONE_WAY)
    with r.fault("kill the replies' tap", loses="ret", shows=True):
        r.crash(6, "ret")
    with r.fault("kill a tap in an outage", loses="east", outage=True, rest=8):
        r.signal("STOP", "k1", "k2")
        sleep(4)
        r.crash(2, "east")
        sleep(4)
        r.signal("CONT", "k1", "k2")
    waits = r.setup.waits_for_taps
    with r.fault("cut the replies' tap for 20 s", outage=waits, loses="" if waits else "ret", shows=True, rest=10):
        r.cut(20, "ret")


@case()
def stopped_tap(r: Rig) -> None:
    r.up(ONE_WAY, pings=False)
    sleep(5)
    with r.fault("stop the replies' tap", loses="ret"):
        r.signal("TERM", "ret")
        sleep(20)
        r.start("ret")
        sleep(2)
    with r.fault("kill and seal it", loses="ret"):
        r.signal("KILL", "ret")
        sleep(4)
        r.must("seal", "ret")
        sleep(16)
        r.start("ret")
        sleep(2)


@case(PLAIN, LEAVING)
def long_absence(r: Rig) -> None:
    """The replies' tap is away for 45 s, while tries on the requests' tap go on."""
    r.up(ONE_WAY, pings=False, real=False)
    sleep(3)
    with r.fault("kill the replies' tap", outage=r.setup.waits_for_taps, loses="ret", shows=True, rest=8):
        r.crash(45, "ret")


@case()
def silent_tap(r: Rig) -> None:
    r.up(ONE_WAY, pings=False, real=False)
    sleep(5)
    r.mirror_gave_no_sign = True
    with r.fault("the replies' mirror stops with its link up", loses="ret", rest=8):
        r.wires.muted.add("ret")
        sleep(25)
        r.wires.muted.clear()


@case(PLAIN, SOCKET)
def link_down(r: Rig) -> None:
    r.up(ONE_WAY, real=False, bursts=False)
    for tap, path in (("east", ("east", "east")), ("ret", ("out", "ret")), ("out", ("out", "ret"))):
        with r.fault(f"link of {tap} down", loses=tap, rest=6, shows=True):
            threading.Thread(target=r.wires.crowd, args=(*path, 7)).start()
            sleep(1)
            r.wires.muted.add(tap)
            sp.run(f"ip link set dev {tap}o down".split())
            sleep(5)
            sp.run(f"ip link set dev {tap}o up".split())
            r.wires.reopen(tap)
            r.wires.muted.clear()


@case()
def all_taps_cut(r: Rig) -> None:
    r.up(ONE_WAY)
    with r.fault("all taps are cut off", outage=True, shows=True, rest=8):
        r.cut(18, "east", "out", "ret")
    with r.fault("an outage, after which one tap is 6 s slower to return", outage=True, rest=8):
        r.signal("STOP", "k1", "k2")
        sleep(16)
        r.signal("STOP", "ret")
        r.signal("CONT", "k1", "k2")
        sleep(6)
        r.signal("CONT", "ret")


@case(PLAIN, SOCKET)
def crowd_losses(r: Rig) -> None:
    """Honest handshakes straddle the edges of each kind of loss."""
    r.up(ONE_WAY, flags={t: "--ring 1MiB" for t in ("east", "ret", "out")}, real=False, bursts=False)
    for path in r.wires.paths:
        threading.Thread(target=r.wires.crowd, args=(*path, 48), daemon=True).start()
    for tap in ("east", "ret", "out"):
        with r.fault(f"overflow {tap}", loses="east ret out", rest=2):
            r.signal("STOP", tap)
            r.wires.flood(tap, 6000, 400)
            sleep(1.5)
            r.signal("CONT", tap)
        r.must_have_lost(tap, "kernel_drops")
        with r.fault(f"kill {tap}", loses="east ret out", rest=3):
            r.crash(2, tap)
        with r.fault(f"stop {tap}", loses="east ret out", rest=3):
            r.signal("TERM", tap)
            r.procs[tap].wait(20)
            sleep(2)
            r.start(tap)
    r.faults[0]["start"] -= 5
    r.faults[-1]["end"] += 10
    sleep(6)


@case()
def stop_amid_handshakes(r: Rig, paths: str = "east:east west:west", tap: str = "east") -> None:
    r.up(paths, real=False, bursts=False)
    path = next(p for p in r.wires.paths if tap in p)
    for _ in range(2):
        with r.fault(f"stop {tap}", loses=tap, rest=4):
            threading.Thread(target=r.wires.crowd, args=(*path, 2)).start()
            sleep(1)
            r.signal("TERM", tap)
            r.procs[tap].wait(20)
            sleep(3)
            r.start(tap)


@case()
def stop_only_tap(r: Rig) -> None:
    stop_amid_handshakes(r, "east:east")


@case()
def stop_requests_tap(r: Rig) -> None:
    stop_amid_handshakes(r, "out:ret", "out")


@case()
def files_beside(r: Rig) -> None:
    r.poll_every = 0.05
    r.up(real=False)
    os.mkfifo("pipe")
    r.commands["pipe"] = "ingest --dir c/access/ingress -r pipe".split()
    with r.fault("a quiet pipe and an old file", rest=0), open("pipe", "r+b", buffering=0) as pipe:
        head = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)
        frame = tcp("127.8.0.1", "127.8.0.2", 1, 2, 16, 1)

        def record(t: float) -> bytes:
            return struct.pack("<IIII", int(t), int(t % 1 * 1e6), len(frame), len(frame)) + frame

        pipe.write(head + record(time.time()) * 2)
        r.start("pipe")
        assert r.procs["pipe"].wait(20) == 1, "a pipe is not refused beside taps"
        for name, t, flags in (("old", time.time() - 86400, ""), ("more", time.time() + 1, "--more")):
            with open(name + ".pcap", "wb") as file:
                file.write(head + record(t) * 2)
            r.cli("ingest", "-r", name + ".pcap", *flags.split())
        sleep(20)
