"""What the reproducers share: a local cluster and veth taps, in a network namespace of their own."""

import collections
import json
import os
import shutil
import signal
import socket
import struct
import subprocess as sp
import sys
import tempfile
import threading
import time

if not os.environ.get("IN_OWN_NETNS"):  # Needs root. Nothing can leave this namespace.
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NETNS": "1"})
S, T = os.environ.get("SEINE", "seine"), tempfile.mkdtemp()
D, procs, seen, N, t0 = T + "/c", [], [], {}, time.time()


def sh(*a, t=90):
    return sp.run([*map(str, a)], capture_output=True, text=True, timeout=t)


def cli(*a, t=90):
    return sh(S, *a, "--dir", D, t=t)


def spawn(name, *a, **k):
    log = open(f"{T}/{name}.log", "a")
    procs.append(sp.Popen([*map(str, a)], **{"stdout": log, "stderr": log, **k}))
    return procs[-1]


def log(name):
    return open(f"{T}/{name}.log").read()


def parse(text):
    return [json.loads(line) for line in text.split("\n") if line]


def key(a):
    return tuple(a["alert"]["metadata"][f][0] for f in ("rule", "subject", "window"))


def status():
    return json.loads(cli("status", "--json").stdout or "{}")


def verdict():
    r = cli("status")
    return " | ".join((r.stdout + r.stderr).split("\n\n")[0].split("\n")[:5])[:600]


def up(*flags):
    sh("ip", "link", "set", "lo", "up")
    r = cli("up", "--workers", 2, *flags)
    assert r.returncode == 0, r.stderr
    N.update({n["name"]: n for n in json.load(open(D + "/nodes.json"))})


def follow():
    p = spawn("follow", S, "alerts", "--dir", D, "--follow", stdout=sp.PIPE)
    threading.Thread(
        target=lambda: [seen.append((time.time(), json.loads(line))) for line in p.stdout], daemon=True
    ).start()
    return p


def sig(s, *names):
    [os.kill(N[n]["pid"], getattr(signal, "SIG" + s)) for n in names]
    time.sleep(0.2)


def start(*names):
    for n in names:
        N[n]["pid"] = spawn(n, *N[n]["command"]).pid


def frame(src, dst, sport, dport, flags, seq=1, ack=0, data=b""):
    ip = (
        struct.pack(">BBHHHBBH", 0x45, 0, 40 + len(data), 0, 0, 64, 6, 0)
        + socket.inet_aton(src)
        + socket.inet_aton(dst)
    )
    return (
        b"\2" * 6
        + b"\4" * 6
        + b"\x08\0"
        + ip
        + struct.pack(">HHIIBBHHH", sport, dport, seq, ack, 0x50, flags, 9999, 0, 0)
        + data
    )


def scan(src, flags=2, n=30):
    return [frame(src, f"10.200.{i}.9", 40000, 23, flags, 1, 7 * (flags != 2)) for i in range(n)]


def pcap(path, timed):
    with open(path, "wb") as f:
        f.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
        for t, p in timed:
            f.write(struct.pack("<IIII", int(t), int(t % 1 * 1e6), len(p), len(p)) + p)
    return path


def main(body):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        bad = body()
    finally:
        for p in procs:
            p.kill()
            p.wait()
        cli("down")
        os.environ.get("KEEP") and print(T) or os.environ.get("KEEP") or shutil.rmtree(T)
    print("BROKEN:" if bad else "held", bad or "")
    sys.exit(1 if bad else 0)


wires, witnesses, sent, stop = {}, {}, collections.Counter(), threading.Event()


def tap(*names):
    sh("sh", "-c", "echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6")
    tap.stamps = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    tap.stamps.setsockopt(socket.SOL_SOCKET, 35, 1)  # one stamp for all readers
    for n in names:
        sh("ip", "link", "add", "name", n, "type", "veth", "peer", "name", n + "o")
        [sh("ip", "link", "set", "dev", i, "arp", "off", "up") for i in (n, n + "o")]
        wires[n] = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        wires[n].bind((n + "o", 0))
        witnesses[n] = spawn(
            "dump-" + n,
            "tcpdump",
            "-Z",
            "root",
            "-i",
            n,
            "-B",
            65536,
            "--time-stamp-precision",
            "nano",
            "-w",
            f"{T}/{n}.pcap",
        )
    time.sleep(1)


def ingest(name, n, *flags, ring="96MiB", **k):
    return spawn(
        name, S, "ingest", "--dir", D, "-i", f"{n}={n}", "--ring", ring, "--receipt", f"{T}/{name}.json", *flags, **k
    )


lock = threading.Lock()


def send(n, frames):
    with lock:
        for f in frames:
            wires[n].send(f)
            sent[n] += 1


def traffic(out="east", back="east", every=0.5, more=lambda i: None):
    """Each round: a SYN scanner 10.1.x.x, and an honest client 10.2.x.x whose 30 SYNs are all answered 10 ms later."""
    global t0
    t0 = time.time()

    def run():
        i = 0
        while not stop.wait(max(0, t0 + i * every - time.time())):
            c, to = f"10.2.{i % 250}.{1 + i // 250}", [f"10.201.{j}.9" for j in range(30)]
            send(out, scan(f"10.1.{i % 250}.{1 + i // 250}") + [frame(c, s, 41000, 22, 2) for s in to])
            time.sleep(0.01)
            send(back, [frame(s, c, 22, 41000, 18, 5, 2) for s in to])
            send(out, [frame(c, s, 41000, 22, 16, 2, 6) for s in to])
            more(i)
            i += 1

    threading.Thread(target=run, daemon=True).start()


def at(s):
    time.sleep(max(0, t0 + s - time.time()))


def finish(settle=4, rules=()):
    """Returns the reference's keys that the log lacks, the log's that the reference lacks, and each tap's count of frames."""
    stop.set()
    time.sleep(settle)
    st, saved = status(), parse(cli("alerts").stdout)
    for w in witnesses.values():
        w.send_signal(signal.SIGINT)
        w.wait()
    assert all(f"\n{sent[n]} packets captured" in log("dump-" + n) for n in witnesses), "tcpdump lost frames"
    ref = parse(sh(S, "detect", *rules, *[w for n in witnesses for w in ("-r", f"{n}={T}/{n}.pcap")]).stdout)
    assert ref
    got, want = collections.Counter(map(key, saved)), collections.Counter(map(key, ref))
    count = {
        s["name"]: dict(sent=sent[s["name"]], **{k: s[k] for k in ("accepted", "refused", "kernel_drops", "missed")})
        for s in st["sources"]
        if s["name"] in wires
    }
    for c in count.values():
        c["uncounted"] = c["sent"] - c["accepted"] - c["refused"] - c["kernel_drops"] - c["missed"]
    missing, extra = sorted(want - got), sorted(got - want)
    finish.saved, finish.status = saved, st
    print(
        f"reference {len(ref)}, log {len(saved)}, missing {len(missing)} {missing[:2]}, extra {len(extra)} {extra[:2]}\n{count}\nstatus: {verdict()}"
    )
    return missing, extra, count


def wrong_clock(name, seconds):
    """The environment of a process on a machine whose clock is off. This machine's clock is not touched."""
    sh("gcc", "-O2", "-shared", "-fPIC", "-o", f"{T}/{name}.so", os.path.dirname(__file__) + "/skew.c", "-lpthread")
    open(f"{T}/{name}.skew", "wb").write(struct.pack("<q", int(seconds * 1e9)))
    return {**os.environ, "LD_PRELOAD": f"{T}/{name}.so", "SKEW_FILE": f"{T}/{name}.skew"}
