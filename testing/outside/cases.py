"""Each function is one run on a fresh cluster."""

import os
import random
import struct
import subprocess as sp
import threading
import time
from collections.abc import Callable
from time import sleep
from typing import Any

from rig import Rig
from wire import ip, tcp

ONE_WAY = "east:east out:ret"


def calm(r: Rig) -> None:
    r.up(ONE_WAY)
    sleep(20)


def keepers3(r: Rig) -> None:
    r.up(ONE_WAY)
    r.save("k2")
    with r.fault("kill leader", shows=True, rest=0):
        r.crash(6, r.leader("journal"))
    r.must("keepers", "wait")
    with r.fault("pause leader", rest=1):
        r.pause(5, r.leader("control"))
    with r.fault("cut leader", rest=1):
        r.cut(5, r.leader("alert-log"))
    for keeper, how in (("k2", "old"), ("k1", "empty"), ("k3", "flip")):
        with r.fault(how, rest=1):
            r.must("keepers", "wait")
            r.damage(keeper, how)
            r.start(keeper)
            sleep(3)
            r.must("keepers", "wait")
    with r.fault("kill all", outage=True, shows=True):
        r.crash(8, *r.keepers, "w1", "w2")


def keepers5(r: Rig) -> None:
    r.up(keepers=5)
    for group in ("alert-log", "journal"):
        lead = r.leader(group)
        a, b, c, d = [k for k in r.keepers if k != lead]
        r.save(a)
        with r.fault(
            f"{group}: leader and two others commit alone, then it pauses and they lose their disks",
            outage=True,
            rest=1,
        ):
            r.signal("STOP", c, d)
            sleep(4)
            r.signal("STOP", lead)
            r.damage(a, "old")
            r.damage(b, "empty" if group == "journal" else "flip")
            r.crash(0, c, d)
            r.start(a, b)
            sleep(10)
            r.signal("CONT", lead)
            r.must("keepers", "wait")
    with r.fault("power loss, four return", outage=True, shows=True):
        r.signal("KILL", *r.keepers)
        r.start(*r.keepers[:4])
        sleep(7)
        r.must("keepers", "presume-lost", "k5", "--disks-are-intact")


def workers(r: Rig) -> None:
    r.up(ONE_WAY, rate=1500)
    with r.fault("kill worker", rest=2):
        r.crash(3, "w1")
    with r.fault("pause worker", rest=2):
        r.pause(5, "w2")
    with r.fault("cut worker", rest=2):
        r.cut(5, "w1")
    with r.fault("rescale", rest=2):
        r.worker("w3")
        sleep(1)
        r.must("scale", 6)
        r.must("scale", 1)
        r.must("scale", 4)
        r.signal("TERM", "w2")
    with r.fault("no workers", outage=True, shows=True):
        r.crash(16, "w1", "w3")


def starve_worker(r: Rig) -> None:
    """Each numbered frame opens a flow, to cost more. With less time instead, the worker would count as down."""
    r.wires.ports = 25000
    core = r.wires.random.choice(sorted(os.sched_getaffinity(0)))
    for thread in os.listdir(f"/proc/{r.procs['w1'].pid}/task"):
        os.sched_setaffinity(int(thread), [core])
    with r.fault("the only worker runs 2 ms in 300 on one core", loses="east out ret", rest=12):
        end = time.time() + 35
        while time.time() < end:
            r.pause(0.3, "w1")
            sleep(0.002)
    if not r.status()["packets"]["refused"]:
        r.notes.append("harness: nothing was refused")


def starved_worker(r: Rig) -> None:
    r.up(ONE_WAY, workers=1, rate=12000, real=False)
    starve_worker(r)


def starved_keeper(r: Rig) -> None:
    r.up(rate=1500, real=False)
    keeper = r.leader("journal")
    with r.fault("one keeper runs 1 ms in 100"):
        end = time.time() + 25
        while time.time() < end:
            r.pause(0.099, keeper)
            sleep(0.001)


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
    r.shifted = True
    r.up(copies={"east": ("late", delay)}, real=False, **traffic)
    loses = "east" if r.wires.repeats else ""
    r.ingest("spare", "east", "--standby", wire="late")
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


def standby_late(r: Rig) -> None:
    standby(r, 1.5)


def standby_near(r: Rig) -> None:
    standby(r, 0.03, rate=2000)


def standby_slow(r: Rig) -> None:
    standby(r, 0.9, rate=1, period=0)


def standby_repeats(r: Rig) -> None:
    standby(r, 0.7, rate=100, period=0, repeats=True)


def standby_mixed(r: Rig) -> None:
    standby(r, 1.2, rate=200, period=3, repeats=True)


def standby_outage(r: Rig) -> None:
    r.shifted = True
    r.up(copies={"east": ("late", 1.0)}, real=False)
    r.ingest("spare", "east", "--standby", wire="late")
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
    with r.fault("cut the replies' tap for 20 s", loses="ret", shows=True, rest=10):
        r.cut(20, "ret")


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


def ring(r: Rig) -> None:
    r.up("east:east out:ret west:west", flags={"west": "--ring 1MiB", "ret": "--ring 1MiB"}, real=False, bursts=False)
    with r.fault("rings overflow", loses="west ret"):
        for _ in range(12):
            r.signal("STOP", "west", "ret")
            r.wires.flood("west", 1200, 1000)
            sleep(0.7)
            r.signal("CONT", "west", "ret")
            sleep(1.3)
    r.must_have_lost("west", "kernel_drops")


def scan_beside_drops(r: Rig) -> None:
    r.up(flags={"west": "--ring 1MiB"}, real=False, bursts=False, rate=2000)
    before = set(r.wires.scanners)
    with r.fault("a few drops each second", loses="west"):
        r.wires.scan("west", "west", 20000, 15)
        big = next(c for c in r.wires.scanners if c not in before and r.wires.scanners[c][0] == "west")
        for _ in range(15):
            r.signal("STOP", "west")
            r.wires.flood("west", 9000)
            sleep(0.3)
            r.signal("CONT", "west")
            sleep(0.7)
    r.must_have_lost("west", "kernel_drops")
    if not any(a["src_ip"] == big for _, a in r.seen):
        r.notes.append(f"unnamed: the scan of 20,000 probes by {big}")


def spool_full(r: Rig) -> None:
    r.up(ONE_WAY, flags={"ret": "--spool 1MiB", "east": "--spool 1MiB"}, real=False, rate=15000)
    with r.fault("spool fills", outage=True, loses="east ret", shows=True, rest=12):
        r.pause(25, "k1", "k3")
    r.must_have_lost("east", "refused")


def spool_disk_full(r: Rig) -> None:
    os.mkdir("spool-east")
    sp.run("mount -t tmpfs -o size=200k none spool-east".split(), check=True)
    r.up(real=False, rate=3000)
    with r.fault("the spool's disk fills, and its ingress is stopped", outage=True, loses="east", shows=True, rest=10):
        r.signal("STOP", "k1", "k3")
        sleep(12)
        r.signal("TERM", "east")
        r.procs["east"].wait(20)
        r.start("east")
        sleep(5)
        r.signal("CONT", "k1", "k3")
    r.must_have_lost("east", "refused", "missed")


def check_time(r: Rig) -> None:
    ahead = r.status()["horizon_ns"] / 1e9 - time.time()
    if ahead > 1:
        r.notes.append(f"time: packet time is {ahead:.0f} s ahead")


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


def spool_to_wrong_clock(r: Rig) -> None:
    spool_from_wrong_clock(r, 0, -365 * 86400)


def files_beside(r: Rig) -> None:
    r.poll_every = 0.05
    r.up(real=False)
    os.mkfifo("pipe")
    r.commands["pipe"] = "ingest --dir c/access/ingress -r pipe".split()
    r.start("pipe")
    with r.fault("a quiet pipe and an old file", rest=0), open("pipe", "wb", buffering=0) as pipe:
        head = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)
        frame = tcp("127.8.0.1", "127.8.0.2", 1, 2, 16, 1)

        def record(t: float) -> bytes:
            return struct.pack("<IIII", int(t), int(t % 1 * 1e6), len(frame), len(frame)) + frame

        pipe.write(head + record(time.time()) * 2)
        sleep(3)
        for name, t, flags in (("old", time.time() - 86400, ""), ("more", time.time() + 1, "--more")):
            with open(name + ".pcap", "wb") as file:
                file.write(head + record(t) * 2)
            r.cli("ingest", "-r", name + ".pcap", *flags.split())
        sleep(20)


def upgrade_020(r: Rig) -> None:
    r.up(ONE_WAY, real=False)
    r.ingest("spare", "out", "--standby")
    sleep(30)
    with r.fault("upgrade", outage=True, rest=12):
        r.install(r.binary)
        r.signal("HUP", "east", "ret")
        sleep(2)
        r.crash(0, *r.keepers)
        r.must("keepers", "wait")
    with r.fault("new rules, and kill a worker"):
        r.must("rules", "apply")
        r.crash(1, "w1")


def upgrade_010(r: Rig) -> None:
    r.has_spools = False
    r.up(real=False)
    sleep(30)
    with r.fault("upgrade", outage=True, rest=8):
        r.wires.running = False
        sleep(3)
        r.signal("KILL", *r.procs)
        r.reader.kill()
        r.install(r.binary)
        r.has_spools = True
        r.start(*r.keepers, "w1", "w2")
        r.must("keepers", "wait")
        r.follow()
        for tap in r.wires.taps:
            r.ingest(tap, tap)
        sleep(4)
        r.wires.running = True
        r.wires.start(False)


def status_after_outage(r: Rig) -> None:
    r.poll_every = 0.01
    r.up("east:east", real=False)
    for _ in range(3):
        with r.fault("all keepers restart", outage=True, rest=4):
            r.crash(6, *r.keepers)
        with r.fault("two keepers pause", outage=True, rest=4):
            r.pause(6, "k1", "k3")


def spool_and_standby(r: Rig) -> None:
    """After an outage both a dead writer's spool and a standby hold the same frames."""
    r.shifted = True
    r.up(copies={"east": ("late", 1.8)}, real=False)
    r.ingest("spare", "east", "--standby", wire="late")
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
        sleep(3)
        r.signal("CONT", "k1", "k2")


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


def mirror_stops(r: Rig) -> None:
    """The writer's link goes down, and later its mirror has a hole, while the standby's copy goes on."""
    r.shifted = True
    r.up(copies={"east": ("late", 0.8)}, real=False)
    r.ingest("spare", "east", "--standby", wire="late")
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


def silent_tap(r: Rig) -> None:
    r.up(ONE_WAY, pings=False, real=False)
    sleep(5)
    with r.fault("the replies' mirror stops with its link up", loses="ret", rest=8):
        r.wires.muted.add("ret")
        sleep(25)
        r.wires.muted.clear()


def ingress_storm(r: Rig, **traffic: Any) -> None:
    """Three ingresses on two copies of a mirror. One at a time is disturbed, so another always has every frame."""
    rand = random.Random(r.seed)
    r.shifted = True
    r.up(copies={"east": ("late", rand.uniform(0.01, 1.9))}, real=False, **traffic)
    r.ingest("spare", "east", "--standby", wire="late")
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


def ingress_storm_slow(r: Rig) -> None:
    ingress_storm(r, rate=0.7, period=0)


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


def upgrade_with_spool(r: Rig) -> None:
    r.up(ONE_WAY, real=False)
    sleep(5)
    with r.fault("upgrade in an outage, with one disk empty", outage=True, rest=12):
        r.signal("KILL", *r.keepers, "w1", "w2")
        sleep(6)
        r.install(r.binary)
        for tap in r.wires.taps:
            r.ingest(tap + "2", tap)
        sleep(3)
        r.signal("KILL", "east")
        r.signal("TERM", "out")
        sleep(6)
        r.damage("k2", "empty")
        r.start(*r.keepers, "w1", "w2")
        r.must("keepers", "wait")


def crowd(r: Rig, out: str, back: str, seconds: float) -> None:
    for _ in range(int(seconds / 0.02)):
        r.wires.honest(out, back)
        sleep(0.02)


def seam(r: Rig, paths: str = "east:east", delay: float = 1.3) -> None:
    """Honest handshakes straddle a takeover by a standby whose copy is late, and the way back."""
    out, back = paths.split(":")
    r.shifted = True
    r.up(paths, copies={back: ("late", delay)}, real=False, pings=False)
    r.ingest("spare", back, "--standby", wire="late")
    sleep(6)
    with r.fault("kill writer", rest=4):
        crowd(r, out, back, 1)
        r.signal("KILL", back)
        crowd(r, out, back, 1)
    with r.fault("writer returns"):
        r.start(back)
        crowd(r, out, back, 8)


def seam_near(r: Rig) -> None:
    seam(r, delay=0.5)


def seam_one_way(r: Rig) -> None:
    seam(r, "out:ret", 0.5)


def crowd_losses(r: Rig) -> None:
    """Honest handshakes straddle the edges of each kind of loss."""
    r.up(ONE_WAY, flags={t: "--ring 1MiB" for t in ("east", "ret", "out")}, real=False, bursts=False)
    for path in r.wires.paths:
        threading.Thread(target=crowd, args=(r, *path, 48), daemon=True).start()
    for tap in ("east", "ret", "out"):
        with r.fault(f"overflow {tap}", loses="east ret out", rest=2):
            r.signal("STOP", tap)
            r.wires.flood(tap, 6000)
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


def stop_amid_handshakes(r: Rig, paths: str = "east:east west:west", tap: str = "east") -> None:
    r.up(paths, real=False, bursts=False)
    path = next(p for p in r.wires.paths if tap in p)
    for _ in range(2):
        with r.fault(f"stop {tap}", loses=tap, rest=4):
            threading.Thread(target=crowd, args=(r, *path, 2)).start()
            sleep(1)
            r.signal("TERM", tap)
            r.procs[tap].wait(20)
            sleep(3)
            r.start(tap)


def stop_only_tap(r: Rig) -> None:
    stop_amid_handshakes(r, "east:east")


def stop_requests_tap(r: Rig) -> None:
    stop_amid_handshakes(r, "out:ret", "out")


def crowd_overload(r: Rig) -> None:
    r.up(ONE_WAY, workers=1, rate=8000, real=False)
    for path in r.wires.paths:
        threading.Thread(target=crowd, args=(r, *path, 30), daemon=True).start()
    starve_worker(r)


def link_down(r: Rig) -> None:
    r.up(ONE_WAY, real=False, bursts=False)
    for tap, path in (("east", ("east", "east")), ("ret", ("out", "ret")), ("out", ("out", "ret"))):
        with r.fault(f"link of {tap} down", loses=tap, rest=6, shows=True):
            threading.Thread(target=crowd, args=(r, *path, 7)).start()
            sleep(1)
            r.wires.muted.add(tap)
            sp.run(f"ip link set dev {tap}o down".split())
            sleep(5)
            sp.run(f"ip link set dev {tap}o up".split())
            r.wires.reopen(tap)
            r.wires.muted.clear()


def costly(r: Rig) -> None:
    """Malformed and awkward streams on the tap must not delay the others' alerts, also through a replay."""
    r.up(real=False)
    rand = r.wires.random
    talk = [
        b"USER a\r\nPASS b\r\n",
        b"GET / HTTP/1.1\r\nAuthorization: Basic YTpi\r\n\r\n",
        b"a LOGIN u p\r\n",
        b"AUTH PLAIN AGEAYg==\r\n",
        b"\r\n",
        b"\x16\x03\x01\x00\x00",
        b"\0\0",
        b"SSH-2.0-x\r\n",
        b"*1\r\n",
    ]
    for i, port in enumerate([21, 80, 143, 25, 110, 443, 53, 22, 6379, 23, 445, 5060, 389, 3306, 9999] * 2):
        c, s, text = f"127.55.{i}.1", "127.56.0.1", (talk[i % len(talk)] * 700)[:1400]
        frames = [tcp(c, s, 40000, port, 2, 0), tcp(s, c, port, 40000, 18, 0, 1), tcp(c, s, 40000, port, 16, 1, 1)] * (
            i < 15
        )
        frames += [tcp(c, s, 40000, port, 24, 1 + k * 1400, 1, text) for k in range(300)]
        frames += [tcp(c, s, 40000, port, 24, 420003 + 2 * k, 1, b"x") for k in reversed(range(1500))]
        frames += [
            tcp(c, s, 40000, port, 24, 420001 + rand.randrange(3000), 1, rand.randbytes(rand.randrange(1, 900)))
            for _ in range(500)
        ]
        frames += [tcp(s, c, port, 40000, 24, 1 + k * 1400, 430000, (b"530 no\r\n" * 175)) for k in range(100)]
        for k in range(1000):
            piece = bytearray(ip(c, s, 17, bytes(8), k % 3))
            piece[20:22] = struct.pack(">H", 0x2000 | (8000 - 2 * k))
            frames.append(bytes(piece))
        for k in range(0, len(frames), 200):
            r.wires.put("east", frames[k : k + 200], k / 8000)
        sleep(0.6)
    with r.fault("kill worker"):
        r.crash(1, "w1")


def spool_without_key(r: Rig) -> None:
    r.up(real=False)
    with r.fault("a spool's key is replaced", outage=True, loses="east", rest=8):
        r.signal("STOP", "k1", "k2")
        sleep(4)
        r.signal("KILL", "east")
        sp.run(
            "cp -a c/access/ingress other; rm other/storage-*.key; cp c/storage-*.key other/", shell=True, check=True
        )
        r.commands["east"][2] = "other"
        r.start("east")
        sleep(3)
        r.signal("CONT", "k1", "k2")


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


def logins_across_upgrade(r: Rig) -> None:
    """Fifteen clients have sent USER to 0.1.0, and send PASS to this build."""
    r.has_spools = False
    r.up("east:east", real=False, period=0, rate=20)
    clients = [f"127.51.{k}.1" for k in range(15)]

    def say(make: Callable[[str, str], bytes]) -> None:
        r.wires.put("east", [make(c, "127.73.0.1") for c in clients])
        sleep(0.05)

    say(lambda c, s: tcp(c, s, 40000, 21, 2, 0))
    say(lambda c, s: tcp(s, c, 21, 40000, 18, 0, 1))
    say(lambda c, s: tcp(s, c, 21, 40000, 24, 1, 1, b"220 hi\r\n"))
    say(lambda c, s: tcp(c, s, 40000, 21, 24, 1, 9, b"USER bob\r\n"))
    sleep(r.wires.random.choice([0, 33]))
    say(lambda c, s: tcp(s, c, 21, 40000, 24, 9, 11, b"331 pw\r\n"))
    with r.fault("upgrade", outage=True):
        r.wires.running = False
        sleep(1.5)
        r.signal("KILL", *r.procs)
        r.reader.kill()
        r.install(r.binary)
        r.has_spools = True
        r.start(*r.keepers, "w1", "w2")
        r.must("keepers", "wait")
        r.follow()
        r.ingest("east", "east")
        sleep(4)
        r.wires.running = True
        r.wires.start(False)
    say(lambda c, s: tcp(c, s, 40000, 21, 24, 11, 17, f"PASS p{c:12}\r\n".encode()))
    say(lambda c, s: tcp(s, c, 21, 40000, 24, 17, 31, b"530 no\r\n"))
    sleep(3)
    if not any("bob" in a["alert"]["metadata"]["subject"] for _, a in r.seen):
        r.notes.append("missing: account_guessing bob")


def standby_reordered(r: Rig) -> None:
    """The second copy has the same frames, but swaps neighbours that come in the same instant."""
    standby(
        r,
        0.05,
        rate=2000,
        distort=lambda frames: [f for k in range(0, len(frames), 2) for f in frames[k : k + 2][::-1]],
    )


def standby_drops(r: Rig) -> None:
    """The standby's own ring overflows just before it must take over."""
    r.shifted = True
    r.up(copies={"east": ("late", 0.4)}, real=False, rate=1000)
    writer = "east"
    for i, wire in enumerate(["late", "late", "east", "late"]):
        r.ingest(f"s{i}", "east", "--standby --ring 1MiB", wire=wire)
        sleep(5)
        with r.fault(f"kill the writer of a paused standby on {wire}", loses="east", rest=4):
            r.signal("STOP", f"s{i}")
            r.wires.flood("east", 10000)
            sleep(0.8)
            r.signal("KILL", writer)
            sleep(i % 2 * 0.7)
            r.signal("CONT", f"s{i}")
            writer = f"s{i}"
    r.must_have_lost("east", "kernel_drops", "missed")


def status_after_presume_lost(r: Rig) -> None:
    r.poll_every = 0.01
    r.up("east:east", real=False)
    for k in ("k1", "k2", "k3"):
        with r.fault("power loss, two return", outage=True, rest=2):
            r.signal("KILL", *r.keepers)
            r.start(*[o for o in r.keepers if o != k])
            sleep(6)
            r.must("keepers", "presume-lost", k, "--disks-are-intact")
        r.start(k)
        sleep(2)
        r.must("keepers", "wait")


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


def standby_latest(r: Rig) -> None:
    """Low rate, and the standby's copy is as late as the manual allows."""
    standby(r, 1.95, rate=5, period=4, pings=False)


def long_absence(r: Rig) -> None:
    """The replies' tap is away for 45 s, while tries on the requests' tap go on."""
    r.up(ONE_WAY, pings=False, real=False)
    sleep(3)
    with r.fault("kill the replies' tap", loses="ret", shows=True, rest=8):
        r.crash(45, "ret")


def seam_one_way_late(r: Rig) -> None:
    seam(r, "out:ret", 1.3)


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


def ring_floods(r: Rig) -> None:
    """Bursts that overflow a ring which holds only headers, and handovers amid them."""
    r.up(flags={"west": "--ring 1MiB"}, real=False, bursts=False)
    with r.fault("rings overflow", loses="west"):
        for _ in range(5):
            r.signal("STOP", "west")
            r.wires.flood("west", 30000)
            sleep(1.2)
            r.signal("CONT", "west")
            sleep(1.3)
    r.must_have_lost("west", "kernel_drops")
    r.wires.rate = 25000
    sleep(3)
    with r.fault("new one first", loses="west", rest=2):
        r.ingest("east2", "east")
        r.procs["east"].wait(20)
    r.ingest("spare", "east", "--standby")
    sleep(3)
    with r.fault("kill beside a standby", loses="west"):
        r.signal("KILL", "east2")


def aged(r: Rig) -> None:
    """Random faults that may lose nothing, for `--age` seconds."""
    r.up(ONE_WAY, keepers=5, workers=3, period=2)
    rand, end = random.Random(r.seed), time.time() + r.setup.age
    writer = "east"
    for i in range(1000):
        if time.time() > end:
            break
        r.must("keepers", "wait")
        a, b = rand.sample(r.keepers, 2)
        w = rand.choice(["w1", "w2", "w3"])
        t = rand.uniform(1, 8)
        kind = rand.choice("kill pause cut disks worker worker-pause worker-cut scale tap-pause handover all".split())
        with r.fault(f"{kind} {a} {b} {w}", outage=kind == "all", rest=rand.choice([2, 6, 25])):
            match kind:
                case "kill":
                    r.crash(t, a, b)
                case "pause":
                    r.pause(t, a, b, w)
                case "cut":
                    r.cut(t, a, b)
                case "disks":
                    r.save(a)
                    sleep(t)
                    r.damage(a, "old")
                    r.damage(b, rand.choice(["empty", "flip"]))
                    r.start(a, b)
                    sleep(3)
                case "worker":
                    r.crash(t, w)
                case "worker-pause":
                    r.pause(t, w)
                case "worker-cut":
                    r.cut(t, w)
                case "scale":
                    r.must("scale", rand.randint(1, 6))
                case "tap-pause":
                    r.pause(t, rand.choice(["out", "ret"]))
                case "handover":
                    r.ingest(f"east{i}", "east")
                    r.procs[writer].wait(30)
                    writer = f"east{i}"
                case "all":
                    r.crash(t, *r.keepers, w)


ALL = [
    ring_floods,
    unheard_standby,
    all_taps_cut,
    long_absence,
    standby_swapped,
    status_after_presume_lost,
    standby_drops,
    costly,
    spool_without_key,
    all_clocks_back,
    logins_across_upgrade,
    stop_amid_handshakes,
    stop_only_tap,
    stop_requests_tap,
    crowd_overload,
    link_down,
    seam,
    seam_one_way,
    seam_one_way_late,
    crowd_losses,
    ingress_storm,
    ingress_storm_slow,
    spool_and_standby,
    fresh_standby,
    mirror_stops,
    silent_tap,
    keepers_clocks,
    upgrade_with_spool,
    status_after_outage,
    keepers5,
    crash_alone,
    standby_late,
    standby_near,
    standby_slow,
    standby_repeats,
    standby_mixed,
    keepers3,
    upgrade_020,
    stopped_tap,
    starved_worker,
    workers,
    standby_outage,
    ingress,
    upgrade_010,
    clocks,
    spool_full,
    spool_disk_full,
    starved_keeper,
    ring,
    files_beside,
    scan_beside_drops,
    spool_from_wrong_clock,
    spool_to_wrong_clock,
    calm,
]
ALSO_ON_SOCKET = [
    standby_near,
    standby_drops,
    crowd_losses,
    ingress,
    clocks,
    link_down,
    ring,
    ring_floods,
    spool_from_wrong_clock,
]
EARLIER_RELEASE = {
    "upgrade_010": "0.1.0",
    "logins_across_upgrade": "0.1.0",
    "upgrade_020": "0.2.0",
    "upgrade_with_spool": "0.2.0",
}
