"""What is put on the taps, and the record of it. All addresses are in 127/8, and all wires are veths of this namespace."""

import collections
import heapq
import itertools
import os
import random
import socket
import struct
import subprocess as sp
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

SO_TIMESTAMPNS = 35


def ip(src: str, dst: str, proto: int, body: bytes, ident: int) -> bytes:
    return (
        b"\2" * 6
        + b"\4" * 6
        + b"\x08\0"
        + struct.pack(">BBHHHBBH", 0x45, 0, 20 + len(body), ident, 0, 64, proto, 0)
        + socket.inet_aton(src)
        + socket.inet_aton(dst)
        + body
    )


def tcp(src: str, dst: str, sport: int, dport: int, flags: int, seq: int, ack: int = 0, data: bytes = b"") -> bytes:
    return ip(src, dst, 6, struct.pack(">HHIIBBHHH", sport, dport, seq, ack, 0x50, flags, 9999, 0, 0) + data, 0)


def udp(src: str, dst: str, dport: int, data: bytes, sport: int = 40000) -> bytes:
    return ip(src, dst, 17, struct.pack(">HHHH", sport, dport, 8 + len(data), 0) + data, 0)


def host(first: int, i: int) -> str:
    """Each host has a /24 of its own."""
    return f"127.{first + i // 250 % 20}.{i % 250}.{1 + i // 5000}"


class Wires:
    """`paths` are (tap of the requests, tap of the replies). `copies` maps a tap to (second wire, its delay)."""

    def __init__(self, paths: list[tuple[str, str]], copies: dict[str, tuple[str, float]], seed: int) -> None:
        self.paths, self.copies, self.random = paths, copies, random.Random(seed)
        self.taps = sorted({t for p in paths for t in p})
        self.sent: collections.Counter[str] = collections.Counter()
        self.blocks: dict[str, list[Any]] = {}  # client -> [tap, frames]
        self.scanners: dict[str, list[Any]] = {}  # client -> [request tap, reply tap, time]
        self.rate, self.period, self.bursts, self.repeats, self.pings, self.running = 400, 1.0, True, False, True, True
        self.muted: set[str] = set()  # wires whose mirror has stopped
        self.unmirrored: collections.Counter[str] = collections.Counter()
        self.distort: Callable[[list[bytes]], list[bytes]] = lambda frames: (
            frames
        )  # what a second copy of a mirror does to them
        self.ports = 1  # that numbered frames come from
        self.sent_until = 0.0
        self.queue: list[tuple[float, int, str, list[bytes]]] = []
        self.lock, self.order, self.number, self.hosts = (
            threading.Lock(),
            itertools.count(),
            itertools.count(),
            itertools.count(),
        )
        # The kernel then stamps each frame once, for all who capture it.
        self.stamps = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.stamps.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
        self.sockets: dict[str, socket.socket] = {}
        for name in self.taps + [c for c, _ in copies.values()]:
            sp.run(
                f"ip link add name {name} type veth peer name {name}o && ip link set dev {name} arp off up && ip link set dev {name}o arp off up",
                shell=True,
                check=True,
            )
            self.reopen(name)
        self.dumps = [
            sp.Popen(
                f"tcpdump -Z root -i {t} -B 32768 --time-stamp-precision nano -w {t}.pcap".split(),
                stderr=open(f"dump-{t}.log", "w"),
            )
            for t in self.taps
        ]
        while not all("listening" in Path(f"dump-{t}.log").read_text() for t in self.taps):
            time.sleep(0.1)
        self.sender = threading.Thread(target=self.pump, daemon=True)
        self.sender.start()

    def keep_to_one_core(self) -> None:
        """A ring keeps some room for each core, so only then does a flood fill all that a frame can find."""
        os.sched_setaffinity(self.sender.native_id or 0, [self.random.choice(sorted(os.sched_getaffinity(0)))])

    def reopen(self, name: str) -> None:
        self.sockets[name] = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self.sockets[name].bind((name + "o", 0))

    def put(self, tap: str, frames: list[bytes], after: float = 0) -> None:
        with self.lock:
            heapq.heappush(self.queue, (time.time() + after, next(self.order), tap, frames))

    def pump(self) -> None:
        while True:
            with self.lock:
                due = heapq.heappop(self.queue) if self.queue and self.queue[0][0] <= time.time() else None
            if not due:
                self.sent_until = time.time()
                time.sleep(0.004)
                continue
            self.sent_until, _, tap, frames = due
            if tap in self.copies:
                self.put(self.copies[tap][0], self.distort(frames), self.copies[tap][1])
            if tap in self.muted:
                self.unmirrored[tap] += len(frames)
                continue
            for frame in frames:
                self.sockets[tap].send(frame)
            self.sent[tap] += len(frames)

    def numbered(self, tap: str, client: str, count: int, pad: int = 0) -> None:
        self.blocks.setdefault(client, [tap, 0])[1] += count
        self.put(
            tap,
            [
                udp(
                    client,
                    "127.9.0.1",
                    7,
                    struct.pack(">Q", 0 if self.repeats else next(self.number)) + bytes(pad),
                    40000 + self.random.randrange(self.ports),
                )
                for _ in range(count)
            ],
        )

    def burst(self, tap: str, count: int, pad: int = 0) -> None:
        self.numbered(tap, host(100, next(self.hosts)), count, pad)

    def flood(self, tap: str, count: int, pad: int = 0) -> None:
        """A burst that is on the tap, and on its copy, when this returns."""
        self.burst(tap, count, pad)
        self.wait(0)
        if tap in self.copies:
            self.wait(self.copies[tap][1])

    def wait(self, seconds: float) -> None:
        """Waits for all that is due within `seconds` to be sent."""
        due = time.time() + seconds
        while self.sent_until <= due:
            time.sleep(0.01)

    def scan(self, out: str, back: str, probes: int = 30, over: float = 0) -> None:
        client = host(10, next(self.hosts))
        self.scanners[client] = [out, back, time.time()]
        frames = [
            tcp(client, f"127.{200 + k // 250 % 20}.{k % 250}.{9 + k // 5000}", 40000, 23, 2, 1) for k in range(probes)
        ]
        for k in range(0, probes, 30):
            self.put(out, frames[k : k + 30], over * k / probes)

    def honest(self, out: str, back: str) -> None:
        c, servers, s0 = host(130, next(self.hosts)), [f"127.230.{k}.9" for k in range(30)], self.random.getrandbits(30)
        self.put(out, [tcp(c, s, 41000, 5432, 2, s0) for s in servers])
        self.put(back, [tcp(s, c, 5432, 41000, 18, 5, s0 + 1) for s in servers], 0.02)
        if self.random.random() < 0.5:
            self.put(out, [tcp(c, s, 41000, 5432, 16, s0 + 1, 6) for s in servers], 0.04)  # a pool of idle connections
        else:
            self.put(out, [tcp(c, s, 41000, 5432, 24, s0 + 1, 6, b"hello") for s in servers], 0.04)
            self.put(back, [tcp(s, c, 5432, 41000, 25, 6, s0 + 6, b"bye") for s in servers], 0.06)
            self.put(out, [tcp(c, s, 41000, 5432, 17, s0 + 6, 10) for s in servers], 0.08)
        if self.pings and self.random.random() < 0.3:
            c, servers = host(160, next(self.hosts)), [f"127.231.{k}.9" for k in range(55)]
            self.put(out, [ip(c, s, 1, struct.pack(">BBHHH", 8, 0, 0, 7, 1), 0) for s in servers])
            self.put(back, [ip(s, c, 1, struct.pack(">BBHHH", 0, 0, 0, 7, 1), 0) for s in servers], 0.02)

    def crowd(self, out: str, back: str, seconds: float) -> None:
        for _ in range(int(seconds / 0.02)):
            self.honest(out, back)
            time.sleep(0.02)

    def steady(self) -> None:
        due = block_due = 0.0
        while self.running:
            if time.time() >= block_due:
                block_due, clients = time.time() + 2, {out: host(100, next(self.hosts)) for out, _ in self.paths}
            for out, client in clients.items():
                count = int(self.rate * 0.05 + self.random.random())
                if count:
                    self.numbered(out, client, count)
            if self.period and time.time() >= due:
                due = time.time() + self.period * self.random.uniform(0.6, 1.4)
                for out, back in self.paths:
                    self.scan(out, back)
                    self.honest(out, back)
                    if self.random.random() < 0.2:
                        c = host(80, next(self.hosts))
                        self.put(
                            out,
                            [tcp(c, f"127.232.{k}.9", 40000, 23, 16, 1, 7) for k in range(80)]
                            + [udp(c, f"127.232.{k}.9", 161, b"x") for k in range(55)],
                        )
                    if self.bursts and self.random.random() < 0.06:
                        self.burst(out, 3000)
            time.sleep(0.05)

    def real(self) -> None:
        child = sp.Popen(["unshare", "-n", sys.executable, str(Path(__file__).with_name("real.py"))], stdout=sp.PIPE)
        assert child.stdout
        out, back = self.paths[-1]
        while self.running:
            frame = child.stdout.read(struct.unpack("<I", child.stdout.read(4))[0])
            if self.running:
                self.put(back if 70 <= frame[27] <= 72 else out, [frame])
        child.kill()

    def start(self, real: bool = True) -> None:
        for work in [self.steady] + [self.real] * real:
            threading.Thread(target=work, daemon=True).start()

    def read_out(self, tap: str) -> None:
        self.running = False
        time.sleep(1)
        for k, client in enumerate(list(self.blocks)):
            self.put(tap, [udp(client, "127.9.0.1", 8, b"?")], k / 1000)
        while self.queue:
            time.sleep(0.1)
