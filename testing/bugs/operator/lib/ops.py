"""Shared by the scripts here: clusters, a veth tap and a checker, in network and process namespaces of their own. Needs root."""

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
import traceback

if not os.environ.get("IN_OWN_NETNS"):  # Nothing can leave, and every process ends with the script.
    os.execvpe(
        "unshare",
        ["unshare", "-n", "-p", "-f", "--mount-proc", "--kill-child", sys.executable, "-u", *sys.argv],
        {**os.environ, "IN_OWN_NETNS": "1"},
    )
NEW, OLD = os.environ.get("SEINE", "seine"), os.environ.get("OLD")
CONTROL = "control" in sys.argv[1:]
T = tempfile.mkdtemp()
D, S, P, t0 = T + "/c", T + "/bin/seine", {}, time.time()
os.environ["XDG_STATE_HOME"] = T + "/state"


def say(*a):
    print(f"[{time.time() - say.began:5.1f}]", *a, flush=True)


say.began = time.time()


def sh(*a, t=60):
    try:
        return sp.run([*map(str, a)], capture_output=True, text=True, timeout=t)
    except sp.TimeoutExpired as e:
        return sp.CompletedProcess(a, 124, (e.stdout or b"").decode(), (e.stderr or b"").decode())


def must(r):
    assert r.returncode == 0, (r.args, r.returncode, r.stderr[-900:])
    return r


def show(r):
    say(
        " ".join(map(str, r.args[1:])).replace(T + "/", ""),
        "-> exit",
        r.returncode,
        "|",
        (r.stdout[-300:] + r.stderr[-700:]).strip().replace(T + "/", ""),
    )
    return r


def install(program):
    """Puts a program in place by renaming, as a package does."""
    os.makedirs(T + "/bin", exist_ok=True)
    shutil.copy(shutil.which(program), S + ".new")
    os.rename(S + ".new", S)


def cli(*a, t=60, d=None):
    return sh(S, *a, "--dir", d or D, t=t)


def spawn(name, *a, **k):
    out = open(f"{T}/{name}.log", "a")
    P[name] = sp.Popen([*map(str, a)], **{"stdin": sp.DEVNULL, "stdout": out, "stderr": out, **k})
    return P[name]


def end(*names, sig=signal.SIGKILL):
    for n in names:
        P[n].send_signal(sig)
    for n in names:
        P[n].wait(60)


def log(name):
    return open(f"{T}/{name}.log").read()


def tail(name, n=4):
    return "\n        ".join(line[:260].replace(T + "/", "") for line in log(name).splitlines()[-n:])


def parse(text):
    return [json.loads(line) for line in text.split("\n") if line]


def key(a):
    return tuple(a["alert"]["metadata"][f][0] for f in ("rule", "subject", "window"))


def status(d=None):
    return json.loads(cli("status", "--json", d=d).stdout or "{}")


def verdict(d=None):
    r = cli("status", d=d)
    return " | ".join((r.stdout + r.stderr).split("\n\n")[0].split("\n")[:6])[:700]


def alerts(d=None):
    return parse(must(cli("alerts", d=d)).stdout)


def nodes(d=None):
    return {n["name"]: n for n in json.load(open((d or D) + "/nodes.json"))}


def until(test, t=30):
    limit = time.time() + t
    while time.time() < limit:
        if test():
            return True
        time.sleep(0.2)
    return False


def up(*flags, d=None):
    small = [] if "--memory" not in sh(S, "up", "--help").stdout else ["--memory", "512MiB"]
    return must(cli("up", *(["--workers", 2] if "--workers" not in flags else []), *small, *flags, d=d))


# A cluster as on several machines: `seine init`, and one `seine node` for each part.
ADDRESS = {f"k{i}": f"127.0.0.{i}:7400" for i in range(1, 10)}


def init(n=3, *flags):
    must(
        sh(
            S,
            "init",
            "--dir",
            D,
            "--shards",
            32,
            *flags,
            *[w for i in range(1, n + 1) for w in ("--keeper", f"k{i}={ADDRESS[f'k{i}']}")],
        )
    )


def small():
    return ["--memory", "512MiB"] if "--memory" in sh(S, "node", "--help").stdout else []


def keeper(k, *flags):
    return spawn(
        k, S, "node", "--dir", f"{D}/access/{k}", "--data", f"{T}/data/{k}", "--address", ADDRESS[k], *small(), *flags
    )


def worker(w, *flags):
    return spawn(w, S, "node", "--dir", f"{D}/access/worker", "--name", w, "--workers", 2, *small(), *flags)


def ready(t=40):
    assert until(lambda: (s := status()).get("settled") and s.get("workers"), t), verdict()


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


def scan(src, n=30, start=0):
    return [frame(src, f"10.200.{i}.9", 40000, 23, 2) for i in range(start, start + n)]


def pcap(path, timed):
    with open(path, "wb") as f:
        f.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
        for t, p in timed:
            f.write(struct.pack("<IIII", int(t), int(t % 1 * 1e6), len(p), len(p)) + p)
    return path


def scans_file(name, net, count, start):
    """`count` scanners 10.NET.x.y, one after another, each good for one address_scan."""
    return pcap(
        f"{T}/{name}.pcap",
        [
            (start + i * 0.1 + j * 1e-3, f)
            for i in range(count)
            for j, f in enumerate(scan(f"10.{net}.{i % 250}.{1 + i // 250}"))
        ]
        + [(start + count * 0.1 + 5, frame("10.9.9.9", "10.9.9.8", 1, 2, 16))],
    )


wires, sent, stop, lock, scanners = {}, collections.Counter(), threading.Event(), threading.Lock(), []


def tap(*names):
    sh("sh", "-c", "echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6")  # of this namespace only
    tap.stamps = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    tap.stamps.setsockopt(socket.SOL_SOCKET, 35, 1)
    for n in names:
        must(sh("ip", "link", "add", "name", n, "type", "veth", "peer", "name", n + "o"))
        [sh("ip", "link", "set", "dev", i, "arp", "off", "up") for i in (n, n + "o")]
        wires[n] = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        wires[n].bind((n + "o", 0))
        spawn(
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
    time.sleep(1)


def ingest(name, n="east", *flags, d=None):
    return spawn(name, S, "ingest", "--dir", d or D, "-i", f"{n}={n}", "--ring", "96MiB", *flags)


def send(n, frames):
    with lock:
        for f in frames:
            wires[n].send(f)
            sent[n] += 1


def traffic(n="east", every=0.25, rounds=2000, slow=True):
    """Each round: a quick scanner 10.1.x.x, a third of a slow one 10.3.x.x, and an honest client 10.2.x.x that is answered."""
    began = time.time()

    def run():
        for i in range(rounds):
            if stop.wait(max(0, began + i * every - time.time())):
                return

            def at(net, i):
                return f"10.{net}.{i % 250}.{1 + i // 250}"

            c, to = at(2, i), [f"10.201.{j}.9" for j in range(30)]
            scanners.append((time.time(), at(1, i)))
            send(n, scan(at(1, i)) + [frame(c, s, 41000, 22, 2) for s in to])
            time.sleep(0.01)
            send(n, [frame(s, c, 22, 41000, 18, 5, 2) for s in to] + [frame(c, s, 41000, 22, 16, 2, 6) for s in to])
            for part in range(3):
                if slow and i >= 20 * part:
                    send(n, scan(at(3, i - 20 * part), 10, 10 * part))

    threading.Thread(target=run, daemon=True).start()


def finish(settle=5, reference=None, rules=(), only=None, d=None):
    """Returns the reference's keys that the log lacks, the log's that the reference lacks, and each tap's count of frames."""
    stop.set()
    time.sleep(settle)
    st, saved = status(d), alerts(d)
    end(*["dump-" + n for n in wires], sig=signal.SIGINT)
    assert all(f"\n{sent[n]} packets captured" in log("dump-" + n) for n in wires), "tcpdump lost frames"
    ref = parse(sh(reference or S, "detect", *rules, *[w for n in wires for w in ("-r", f"{n}={T}/{n}.pcap")]).stdout)
    assert ref
    got, want = (collections.Counter(k for k in map(key, it) if not only or k[0] in only) for it in (saved, ref))
    count = {
        s["name"]: dict(
            sent=sent[s["name"]], **{k: s.get(k, 0) for k in ("accepted", "refused", "kernel_drops", "missed")}
        )
        for s in st["sources"]
        if s["name"] in wires
    }
    for c in count.values():
        c["uncounted"] = c["sent"] - c["accepted"] - c["refused"] - c["kernel_drops"] - c["missed"]
    missing, extra = sorted(want - got), sorted(got - want)
    finish.saved, finish.status = saved, st
    say(
        f"reference {sum(want.values())}, log {sum(got.values())}, missing {len(missing)} {missing[:2]}, extra {len(extra)} {extra[:2]}\n        {count}\n        status: {verdict(d)}"
    )
    return missing, extra, count


def main(body, program=None):
    """`body` returns what is broken, or nothing. Exits with 1, 0, or 2 if the script itself failed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        must(sh("ip", "link", "set", "lo", "up"))
        install(program or NEW)
        bad = body()
        code = 1 if bad else 0
        print("BROKEN:" if bad else "held", bad or "")
    except BaseException:
        traceback.print_exc()
        code = 2
    for p in P.values():
        p.kill()
    if os.getpid() == 1:  # Nodes that `seine up` left behind, in this script's own process namespace.
        for pid in [int(p) for p in os.listdir("/proc") if p.isdigit() and p != "1"]:
            try:
                os.kill(pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
    time.sleep(0.3)
    print(T) if os.environ.get("KEEP") else shutil.rmtree(T, ignore_errors=True)
    sys.stdout.flush()
    os._exit(code)
