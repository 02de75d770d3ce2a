"""A local cluster in a network and mount namespace of its own, and a comparison of its alerts with the reference's."""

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

if not os.environ.get("IN_OWN_NS"):  # Needs root. Nothing can leave this namespace.
    os.execvpe("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NS": "1"})
S, T = os.environ.get("SEINE", "seine"), tempfile.mkdtemp()
D, procs, N, mounts, seen, t0 = T + "/c", [], {}, [], [], time.time()
CONTROL = "control" in sys.argv[1:]


def say(*a):
    print(f"[{time.time() - t0:6.1f}]", *a, flush=True)


def sh(*a, t=90):
    try:
        return sp.run([*map(str, a)], capture_output=True, text=True, timeout=t)
    except sp.TimeoutExpired:
        return sp.CompletedProcess(a, 124, "", "timed out")


def cli(*a, t=90):
    return sh(S, *a, "--dir", D, t=t)


def spawn(name, *a, **k):
    out = open(f"{T}/{name}.log", "a")
    procs.append(sp.Popen([*map(str, a)], **{"stdout": out, "stderr": out, **k}))
    return procs[-1]


def log(name):
    return "".join(
        open(f, errors="replace").read() for f in (f"{D}/logs/{name}.log", f"{T}/{name}.log") if os.path.exists(f)
    )


def parse(text):
    return [json.loads(row) for row in text.split("\n") if row]


def key(a):
    return tuple(a["alert"]["metadata"][f][0] for f in ("rule", "subject", "window"))


def record(a):
    meta = {k: v for k, v in a["alert"]["metadata"].items() if k not in ("log_offset", "saved_at")}
    return json.dumps({**a, "alert": {**a["alert"], "metadata": meta}}, sort_keys=True)


def status():
    try:
        return json.loads(cli("status", "--json").stdout)
    except ValueError:
        return {}


def verdict():
    r = cli("status")
    return " | ".join((r.stdout + r.stderr).split("\n\n")[0].split("\n")[:6])[:700]


def tune(**k):
    return [w for n, v in k.items() for w in ("--tune", f"{n}={v}")]


def nodes():
    N.update({n["name"]: n for n in json.load(open(D + "/nodes.json")) if n["name"] not in N})


def up(*flags, t=90):
    sh("ip", "link", "set", "lo", "up")
    r = cli("up", *([] if "--memory" in flags else ["--memory", "1GiB"]), *flags, t=t)
    assert r.returncode == 0, r.stderr
    nodes()


def alive(n):
    try:
        return (
            open(f"/proc/{N[n]['pid']}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
            or len(os.listdir(f"/proc/{N[n]['pid']}/task")) > 1
        )
    except OSError:
        return False


def sig(s, *names):
    for n in names:
        if alive(n):
            os.kill(N[n]["pid"], getattr(signal, "SIG" + s))
    for _ in range(2000 * (s == "KILL")):
        if not any(map(alive, names)):
            break
        time.sleep(0.005)


def start(*names, **k):
    for n in names:
        N[n]["pid"] = spawn(n, *N[n]["command"], **k).pid


def data(n):
    return N[n]["data_dir"]


def leader(group, st=None):
    return next((g["leader"] for g in (st or status()).get("groups", []) if g["name"] == group), None)


def tmpfs(path, size):
    os.makedirs(path, exist_ok=True)
    assert sh("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path).returncode == 0
    mounts.append(path)


def flip(path, at):
    with open(path, "r+b") as f:
        f.seek(at)
        b = f.read(1)[0]
        f.seek(at)
        f.write(bytes([b ^ 0x55]))


def follow():
    """Fills `seen` with each alert and the time at which it was printed."""
    p = spawn("follow", S, "alerts", "--dir", D, "--follow", stdout=sp.PIPE)

    def read():
        for line in p.stdout:
            seen.append((time.time(), json.loads(line)))

    threading.Thread(target=read, daemon=True).start()
    return p


def compare(got, want):
    """Returns what is wrong with a log, if anything."""
    g, w = collections.Counter(map(record, got)), collections.Counter(map(record, want))
    missing, extra = list((w - g).elements()), list((g - w).elements())
    say(f"reference {len(want)}, log {len(got)}, missing {len(missing)}, extra {len(extra)}")
    for name, some in (("missing", missing), ("extra", extra)):
        for a in some[:2]:
            say(" ", name, json.loads(a)["timestamp"], json.dumps(json.loads(a)["alert"]["metadata"])[:400])
    return (missing or extra) and f"{len(missing)} alerts missing and {len(extra)} extra, of {len(want)}"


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


def scan(src, n=30):
    return [frame(src, f"10.200.{i}.9", 40000, 23, 2) for i in range(n)]


def pcap(path, timed):
    with open(path, "wb") as f:
        f.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
        for t, p in timed:
            f.write(struct.pack("<IIII", int(t), int(t % 1 * 1e6), len(p), len(p)) + p)
    return path


def main(body):
    """`body` returns what is broken, or nothing. Exits with 1 for a fault, 0 for none, and 2 if the harness failed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    code = 2
    try:
        bad = body()
        code = int(bool(bad))
        print("BROKEN:" if bad else "held", bad or "")
    except Exception:
        traceback.print_exc()
    finally:
        for p in procs:
            p.kill()
            p.wait()
        if os.path.exists(D + "/nodes.json"):
            nodes()
            sig("KILL", *N)
            cli("down")
        if os.environ.get("KEEP") and code:
            print("kept", T)
        else:
            for m in mounts[::-1]:
                sh("umount", "-l", m)
            shutil.rmtree(T, ignore_errors=True)
    sys.exit(code)


def faulty_disk(name):
    """The environment for a node whose disk obeys the files in the folder that is returned with it. See faulty_disk.c."""
    library, folder = T + "/faulty_disk.so", f"{T}/faults-{name}"
    os.makedirs(folder, exist_ok=True)
    if not os.path.exists(library):
        sp.run(
            ["gcc", "-O2", "-shared", "-fPIC", "-o", library, os.path.dirname(__file__) + "/faulty_disk.c"], check=True
        )
    return {**os.environ, "LD_PRELOAD": library, "FAULTS": folder}, folder
