"""What the scripts share: a local cluster and veth taps, in network, mount and process namespaces of their own. Needs root."""

import collections
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback

if not os.environ.get("IN_OWN_NETNS"):  # Nothing can leave these namespaces, and all in them ends with the script.
    os.execvpe(
        "unshare",
        [
            "unshare",
            "-npf",
            "--kill-child",
            "--mount-proc",
            "bash",
            "-c",
            '"$@"; exit $?',
            "-",
            sys.executable,
            "-u",
            *sys.argv,
        ],
        {**os.environ, "IN_OWN_NETNS": "1"},
    )
LIB = os.path.dirname(os.path.abspath(__file__))
S, T = os.path.abspath(shutil.which(os.environ.get("SEINE", "seine"))), tempfile.mkdtemp()
D, seen, N, t0, CONTROL = T + "/c", [], {}, time.time(), "control" in sys.argv[1:]
WITHOUT_EBPF = ["setpriv", "--bounding-set", "-bpf,-sys_admin"]


def sh(*a, t=90):
    return sp.run([*map(str, a)], capture_output=True, text=True, timeout=t)


def cli(*a, t=90):
    return sh(S, *a, "--dir", D, t=t)


def spawn(name, *a, **k):
    log = open(f"{T}/{name}.log", "a")
    return sp.Popen([*map(str, a)], **{"stdin": sp.DEVNULL, "stdout": log, "stderr": log, **k})


def log(name):
    return open(f"{T}/{name}.log").read()


def parse(text):
    return [json.loads(line) for line in text.split("\n") if line]


def key(a):
    return tuple(a["alert"]["metadata"][f][0] for f in ("rule", "subject", "window"))


def status():
    return json.loads(cli("status", "--json").stdout or "{}")


def source(name, st=None):
    return next((s for s in (st or status()).get("sources", []) if s["name"] == name), None)


def problems(st=None):
    return [p["kind"] for p in (st or status()).get("named_problems", [])]


def up(*flags, workers=2):
    sh("ip", "link", "set", "lo", "up")
    r = cli("up", "--workers", workers, *([] if "--memory" in flags else ["--memory", "1GiB"]), *flags)
    assert r.returncode == 0, r.stderr
    N.update({n["name"]: n for n in json.load(open(D + "/nodes.json"))})


def keepers():
    return [n for n in N if "keeper" in n]


def workers():
    return [n for n in N if "keeper" not in n]


def follow():
    p = spawn("follow", S, "alerts", "--dir", D, "--follow", stdout=sp.PIPE)
    threading.Thread(
        target=lambda: [seen.append((time.time(), json.loads(line))) for line in p.stdout], daemon=True
    ).start()
    return p


def sig(s, *names):
    [os.kill(N[n]["pid"], getattr(signal, "SIG" + s)) for n in names]


def start(*names):
    for n in names:
        N[n]["pid"] = spawn(n, *N[n]["command"]).pid


def ip4(src, dst, proto, body):
    return (
        b"\2" * 6
        + b"\4" * 6
        + b"\x08\0"
        + struct.pack(">BBHHHBBH", 0x45, 0, 20 + len(body), 0, 0, 64, proto, 0)
        + socket.inet_aton(src)
        + socket.inet_aton(dst)
        + body
    )


def frame(src, dst, sport, dport, flags, seq=1, ack=0, data=b""):
    return ip4(src, dst, 6, struct.pack(">HHIIBBHHH", sport, dport, seq, ack, 0x50, flags, 9999, 0, 0) + data)


def udp(src, dst, sport, dport, data=b""):
    return ip4(src, dst, 17, struct.pack(">HHHH", sport, dport, 8 + len(data), 0) + data)


def ping(src, dst, kind):
    return ip4(src, dst, 1, struct.pack(">BBHHH", kind, 0, 0, 1, 1))


def scan(src, n=30):
    return [frame(src, f"10.{200 + i // 250 % 50}.{i % 250}.{9 + i // 12500}", 40000, 23, 2) for i in range(n)]


class MissedSetUp(Exception):
    """All ran well, but the machine's speed kept it from the state that the script judges."""


def main(body):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        bad = body()
        print("BROKEN:" if bad else "held", bad or "")
        code = 1 if bad else 0
    except MissedSetUp as why:
        print(why)
        code = 77
    except BaseException:
        traceback.print_exc()
        print("the harness failed")
        code = 2
    stop.set()
    try:
        cli("down", t=20)
    except Exception:
        pass
    print(T) if os.environ.get("KEEP") else shutil.rmtree(T, ignore_errors=True)
    sys.stdout.flush()
    os._exit(code)


wires, witnesses, sent, stop, lock, scans = {}, {}, collections.Counter(), threading.Event(), threading.Lock(), {}


def link(n, state):
    sh("ip", "link", "set", "dev", n + "o", state)


def tap(*names, witness=True):
    """Frames that are sent into `wires[n]` arrive on the interface `n`, where tcpdump records them too."""
    sh("sh", "-c", "echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6")
    tap.stamps = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    tap.stamps.setsockopt(socket.SOL_SOCKET, 35, 1)  # one stamp for all readers
    for n in names:
        r = sh("ip", "link", "add", "name", n, "type", "veth", "peer", "name", n + "o")
        assert r.returncode == 0, r.stderr
        [sh("ip", "link", "set", "dev", i, "arp", "off", "up") for i in (n, n + "o")]
        wires[n] = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        wires[n].bind((n + "o", 0))
        if witness:
            witnesses[n] = spawn(
                "dump-" + n,
                "tcpdump",
                "-Z",
                "root",
                "-i",
                n,
                "-B",
                32768,
                "--time-stamp-precision",
                "nano",
                "-w",
                f"{T}/{n}.pcap",
            )
    while not all("listening" in log("dump-" + n) for n in witnesses):
        time.sleep(0.1)


def ingest(name, *taps, flags=(), ring="96MiB", pre=(), program=None, **k):
    named = [w for n in taps for w in ("-i", n if "=" in n else f"{n}={n}")]
    return spawn(
        name, *pre, program or S, "ingest", "--dir", D, *named, *(["--ring", ring] if ring else []), *flags, **k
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


def counts(st, names):
    count = {
        s["name"]: dict(sent=sent[s["name"]], **{k: s[k] for k in ("accepted", "refused", "kernel_drops", "missed")})
        for s in st["sources"]
        if s["name"] in names
    }
    for c in count.values():
        c["uncounted"] = c["sent"] - c["accepted"] - c["refused"] - c["kernel_drops"] - c["missed"]
    return count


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
    for w in witnesses.values():
        w.send_signal(signal.SIGINT)
        w.wait()
    for n in names:
        assert "\n0 packets dropped by kernel" in log("dump-" + n), "tcpdump lost frames"
        sent[n] = int(re.search(r"(\d+) packets? captured", log("dump-" + n))[1])
    ref = parse(sh(S, "detect", *rules, *[w for n in names for w in ("-r", f"{n}={T}/{n}.pcap")]).stdout)
    assert ref, "the reference has no alert"
    got, want, count = collections.Counter(map(key, saved)), collections.Counter(map(key, ref)), counts(st, names)
    missing, extra = sorted(want - got), sorted(got - want)
    finish.saved, finish.status, finish.ref = saved, st, ref
    print(
        f"reference {len(ref)} alerts, log {len(saved)}, missing {len(missing)} {missing[:2]}, extra {len(extra)} {extra[:2]}"
    )
    for n, c in count.items():
        print(" ", n, c, gaps(source(n, st)))
    print("  problems:", problems(st), "keeping_up:", st["keeping_up"])
    return missing, extra, count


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
