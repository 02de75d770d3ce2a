"""Hand-made traffic for the short scripts, and their comparison with the reference on tcpdump's capture."""

import collections
import socket
import struct
import threading
import time

from lib.checker import key
from lib.cluster import alerts, detect, done, dumps, say, status, stop_dumps, thread

wires, count, lock = {}, collections.Counter(), threading.Lock()


def syn(src, dst, port=23, flags=2, sport=40000, seq=1, ack=0):
    ip = (
        struct.pack(">BBHHHBBH", 0x45, 0, 40, next(syn.ids) & 65535, 0, 64, 6, 0)
        + socket.inet_aton(src)
        + socket.inet_aton(dst)
    )
    return (
        b"\2" * 6
        + b"\4" * 6
        + b"\x08\0"
        + ip
        + struct.pack(">HHIIBBHHH", sport, port, seq, ack, 0x50, flags, 9999, 0, 0)
    )


syn.ids = iter(range(1 << 60))


def scan(src, n=26):
    return [syn(src, f"10.200.{i}.9") for i in range(n)]


def send(n, frames):
    with lock:
        if n not in wires:
            wires[n] = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
            wires[n].bind((n + "o", 0))
        for f in frames:
            wires[n].send(f)
            count[n] += 1


def scanners(n, net, every=0.5, stop=done, most=20000):
    """A new scanner 10.NET.x.x on this tap, so often. Each is one address_scan alert."""

    def loop():
        began = time.time()
        for i in range(most):
            if stop.wait(max(0, began + i * every - time.time())):
                return
            send(n, scan(f"10.{net}.{i % 250}.{1 + i // 250}"))

    return thread(loop)


def source(name):
    return next((s for s in status().get("sources", []) if s["name"] == name), {})


def counts(name):
    return dict(sent=count[name], **{k: source(name).get(k) for k in ("accepted", "refused", "kernel_drops", "missed")})


def verdict():
    s = status()
    return s.get("keeping_up"), [p["kind"] for p in s.get("named_problems", [])]


def compare(*flags):
    """The keys of the reference's alerts that the log lacks, and the other way round."""
    captured = stop_dumps()
    assert all(captured[n] == count[n] for n in captured), "tcpdump lost frames"
    ref, saved = detect(*flags, *[x for n in dumps for x in ("-r", f"{n}={n}.pcap")]), alerts()
    assert ref
    want, got = set(map(key, ref)), set(map(key, saved))
    say(
        f"reference {len(want)}, log {len(got)}, missing {len(want - got)}, extra {len(got - want)};",
        {n: counts(n) for n in dumps},
        status()["packets"]["refused_by_reason"],
    )
    return sorted(want - got), sorted(got - want)
