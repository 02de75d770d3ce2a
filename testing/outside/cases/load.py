"""Traffic that is too much for a ring or for the workers."""

import os
import struct
import threading
import time
from time import sleep

from registry import PLAIN, SOCKET, case
from rig import ONE_WAY, Rig
from wire import ip, tcp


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


@case()
def starved_worker(r: Rig) -> None:
    r.up(ONE_WAY, workers=1, rate=12000, real=False)
    starve_worker(r)


@case()
def crowd_overload(r: Rig) -> None:
    r.up(ONE_WAY, workers=1, rate=8000, real=False)
    for path in r.wires.paths:
        threading.Thread(target=r.wires.crowd, args=(*path, 30), daemon=True).start()
    starve_worker(r)


@case(PLAIN, SOCKET)
def ring(r: Rig) -> None:
    r.up("east:east out:ret west:west", flags={"west": "--ring 1MiB", "ret": "--ring 1MiB"}, real=False, bursts=False)
    with r.fault("rings overflow", loses="west ret"):
        for _ in range(12):
            r.signal("STOP", "west", "ret")
            r.wires.flood("west", 2000, 1000)
            sleep(0.7)
            r.signal("CONT", "west", "ret")
            sleep(1.3)
    r.must_have_lost("west", "kernel_drops")


@case(PLAIN, SOCKET)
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


@case()
def scan_beside_drops(r: Rig) -> None:
    r.up(flags={"west": "--ring 1MiB"}, real=False, bursts=False, rate=2000)
    r.wires.keep_to_one_core()
    before = set(r.wires.scanners)
    with r.fault("a few drops each second", loses="west"):
        r.wires.scan("west", "west", 20000, 15)
        big = next(c for c in r.wires.scanners if c not in before and r.wires.scanners[c][0] == "west")
        for _ in range(15):
            r.signal("STOP", "west")
            r.wires.flood("west", 8000, 40)
            sleep(0.3)
            r.signal("CONT", "west")
            sleep(0.7)
    r.must_have_lost("west", "kernel_drops")
    if not any(a["src_ip"] == big for _, a in r.seen):
        r.notes.append(f"unnamed: the scan of 20,000 probes by {big}")


@case()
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
