"""For the scripts on live taps: numbered traffic, floods and delays."""

import os
import struct
import subprocess as sp
import threading
import time

from . import base
from .base import LIB, D, T, log, sh, spawn, stop
from .frames import scan, udp
from .local import N, cli, parse, seen, sig, status
from .local import up as up
from .reference import detect, difference, stop_witnesses
from .taps import counts, lock, sent, wires, witnesses

t0 = time.time()
WITHOUT_EBPF = ["setpriv", "--bounding-set", "-bpf,-sys_admin"]


def source(name, st=None):
    return next((s for s in (st or status()).get("sources", []) if s["name"] == name), None)


def problems(st=None):
    return [p["kind"] for p in (st or status()).get("named_problems", [])]


def keepers():
    return [n for n in N if "keeper" in n]


def workers():
    return [n for n in N if "keeper" not in n]


scans = {}


def link(n, state):
    sh("ip", "link", "set", "dev", n + "o", state)


def container(name, *command):
    """Returns once it has a network of its own, since a link that is sent there earlier stays in this one."""
    p = spawn(name, "unshare", "-n", *command)
    while os.readlink(f"/proc/{p.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    return p


def ingest(name, *taps, flags=(), ring="96MiB", pre=(), program=None, **k):
    named = [w for n in taps for w in ("-i", n if "=" in n else f"{n}={n}")]
    return spawn(
        name, *pre, program or base.S, "ingest", "--dir", D, *named, *(["--ring", ring] if ring else []), *flags, **k
    )


def await_sources(*names):
    for _ in range(150):
        st = status()
        if all(
            (s := source(n, st)) and s["promised_ns"] > (time.time() - 1) * 1e9 and s["standing"] == "open"
            for n in names
        ):
            return time.sleep(1)
        time.sleep(0.2)
    raise AssertionError("the sources did not open")


def send(n, frames):
    with lock:
        for f in frames:
            try:
                wires[n].send(f)
                sent[n] += 1
            except OSError:
                pass  # Its link is down.


def traffic(*names, every=0.5, filler=10, copies=None):
    """On each tap, a new scanner of 30 hosts at each interval, and `filler` numbered datagrams in each 20 ms."""
    global t0
    t0 = time.time()

    def run():
        i, each = 0, round(every / 0.02)
        while not stop.wait(max(0, t0 + i * 0.02 - time.time())):
            for k, n in enumerate(names):
                fs = [udp(f"10.99.{k}.1", "10.9.0.1", 40000, 7, struct.pack(">II", i, j)) for j in range(filler)]
                if i % each == 0:
                    c = f"10.{10 + k}.{i // each % 250}.{1 + i // each // 250}"
                    scans[c] = (n, time.time())
                    fs += scan(c)
                for w in [n, *(copies or {}).get(n, [])]:
                    send(w, fs)
            i += 1

    threading.Thread(target=run, daemon=True).start()


def now():
    return time.time() - t0


def at(s):
    time.sleep(max(0, t0 + s - time.time()))


def gaps(s):
    return [
        (round(g["from_ns"] / 1e9 - t0, 2), round(g["until_ns"] / 1e9 - t0, 2), g["frames"], g["cause"])
        for g in s["blind_spans"]
    ]


def delays():
    """For each scanner that was named: when it scanned, and how much later the reader had its alert."""
    first = {}
    for t, a in seen:
        first.setdefault(a.get("src_ip"), t)
    return [(round(scans[c][1] - t0, 1), round(t - scans[c][1], 2)) for c, t in first.items() if c in scans]


def finish(settle=4, rules=(), names=None):
    """Returns the reference's keys that the log lacks, the log's that the reference lacks, and each tap's count of frames."""
    stop.set()
    time.sleep(settle)
    st, saved, names = status(), parse(cli("alerts").stdout), names or list(witnesses)
    captured = stop_witnesses()
    for n in names:
        assert "\n0 packets dropped by kernel" in log("dump-" + n), "tcpdump lost frames"
        sent[n] = captured[n]
    finish.saved, finish.status, finish.ref = saved, st, detect(names, rules)
    count = counts(st, names)
    for n, c in count.items():
        print(" ", n, c, gaps(source(n, st)))
    print("  problems:", problems(st), "keeping_up:", st["keeping_up"])
    return *difference(finish.ref, saved), count


def flood(n, rate, seconds, kind="few", number=0, pre=()):
    """Returns a function that waits for the end, and adds the frames to `sent`."""
    if not os.path.exists(T + "/flood"):
        r = sh("gcc", "-O2", "-o", T + "/flood", LIB + "/flood.c")
        assert r.returncode == 0, r.stderr
    p = sp.Popen([*map(str, [*pre, T + "/flood", n + "o", rate, seconds, kind, number])], stdout=sp.PIPE)

    def wait():
        frames = int(p.communicate()[0])
        sent[n] += frames
        return frames

    return wait


def slow_worker(nice):
    """Starts the only worker node again on one core, which it shares with a busy neighbour for up to 3 minutes."""
    (name,), core = workers(), max(os.sched_getaffinity(0))
    sig("TERM", name)
    time.sleep(2)
    try:
        sig("KILL", name)
    except OSError:
        pass
    N[name]["pid"] = spawn(name, "taskset", "-c", core, "nice", "-n", nice, *N[name]["command"]).pid
    time.sleep(2)
    return spawn("neighbour", "taskset", "-c", core, "timeout", "--foreground", 180, "sh", "-c", "while :; do :; done")
