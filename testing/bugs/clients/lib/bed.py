"""What these scripts share: a local cluster in a network namespace of its own, and small captures."""

import glob
import gzip
import json
import os
import shutil
import signal
import socket
import struct
import subprocess as sp
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

if not os.environ.get("IN_OWN_NETNS"):  # Needs root. Nothing can leave this namespace.
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NETNS": "1"})
S, T = os.environ.get("SEINE", "seine"), tempfile.mkdtemp()
D, procs, N, CONTROL, T0 = T + "/c", [], {}, "control" in sys.argv[1:], 1_790_000_000
EVE = T + "/log/eve.json"
os.mkdir(T + "/log", 0o755)


def sh(*a, t=90, **k):
    return sp.run([*map(str, a)], capture_output=True, text=True, timeout=t, **k)


def cli(*a, t=90, **k):
    return sh(S, *a, "--dir", D, t=t, **k)


def spawn(name, *a, **k):
    out = open(f"{T}/{name}.log", "a")
    procs.append(sp.Popen([*map(str, a)], **{"stdout": out, "stderr": out, **k}))
    return procs[-1]


def log(name):
    return open(f"{T}/{name}.log").read()


def parse(text):
    return [json.loads(line) for line in text.split("\n") if line]


def meta(a, field):
    return a["alert"]["metadata"][field][0]


def key(a):
    return tuple(meta(a, f) for f in ("rule", "subject", "window"))


def offset(a):
    return int(meta(a, "log_offset"))


def status():
    return json.loads(cli("status", "--json").stdout or "{}")


def source(name):
    return next(s for s in status()["sources"] if s["name"] == name)


def saved(*flags):
    r = cli("alerts", *flags)
    assert r.returncode == 0, r.stderr
    return parse(r.stdout)


def detect(*flags):
    return parse(sh(S, "detect", *flags).stdout)


def up(*flags):
    sh("ip", "link", "set", "lo", "up")
    r = cli("up", "--workers", 2, "--memory", "1GiB", *flags)
    assert r.returncode == 0, r.stderr
    N.update({n["name"]: n for n in json.load(open(D + "/nodes.json"))})


def sig(s, *names):
    [os.kill(N[n]["pid"], getattr(signal, "SIG" + s)) for n in names]


def start(*names):
    for n in names:
        N[n]["pid"] = spawn(n, *N[n]["command"]).pid


def ingest(*flags, quiet=False, **k):
    r = cli("ingest", *flags, **k)
    if not quiet:
        print(
            f"ingest {' '.join(map(str, flags)).replace(T + '/', '')}: exit {r.returncode}\n   "
            + r.stderr.strip().replace(T + "/", "").replace("\n", "\n   ")
        )
    return r


def get(node, path, t=70):
    url = N[node]["http"]
    url = url if "://" in url else "http://" + url
    try:
        r = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url.rstrip("/") + path, timeout=t)
    except urllib.error.HTTPError as e:
        r = e
    return r.status, r.headers, r.read().decode()


def until(test, seconds=20):
    end = time.time() + seconds
    while time.time() < end:
        if test():
            return True
        time.sleep(0.05)
    return False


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


def scan(t, n, hosts=30):
    """Scanner number n sends SYNs that nobody answers, within 30 ms from time t."""
    return [
        (t + i / 1000, frame(f"10.{1 + n // 62500}.{n // 250 % 250}.{1 + n % 250}", f"10.200.{i}.9", 40000, 23, 2))
        for i in range(hosts)
    ]


def scans(first, count, every=0.05):
    return sorted(x for n in range(first, first + count) for x in scan(T0 + n * every, n))


def ftp(t, client, port, user, password, server="10.9.9.9"):
    """One refused FTP login, within 10 ms from time t."""
    seq, out = {True: 100, False: 500}, []
    steps = [
        (True, 2, b""),
        (False, 18, b""),
        (True, 16, b""),
        (False, 24, b"220 FTP ready\r\n"),
        (True, 24, b"USER " + user + b"\r\n"),
        (False, 24, b"331 Password\r\n"),
        (True, 24, b"PASS " + password + b"\r\n"),
        (False, 24, b"530 Login incorrect\r\n"),
        (True, 20, b""),
    ]
    for i, (is_client, flags, data) in enumerate(steps):
        ends = (client, server, port, 21) if is_client else (server, client, 21, port)
        out.append((t + i / 1000, frame(*ends, flags, seq[is_client], seq[not is_client] if i else 0, data)))
        seq[is_client] += len(data) + (flags & 3 != 0)
    return out


HEADER = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)


def records(timed):
    return b"".join(struct.pack("<IIII", *divmod(round(t * 1e6), 10**6), len(p), len(p)) + p for t, p in timed)


def pcap(name, timed):
    path = f"{T}/{name}"
    os.makedirs(os.path.dirname(path), exist_ok=True)
    open(path, "wb").write(HEADER + records(timed))
    return path


def forward(name="forward", *flags):
    return spawn(name, S, "forward", "--dir", D, "--to", EVE, *flags)


def rotate(*options):
    """One forced run of the real logrotate, with Debian's defaults (rotate 4, create) and these options."""
    conf = T + "/logrotate.conf"
    open(conf, "w").write("rotate 4\ncreate\n{} {{\n{}\n}}\n".format(EVE, "\n".join(options)))
    os.chmod(conf, 0o644)
    r = sh("logrotate", "-f", "-s", T + "/logrotate.state", conf)
    assert r.returncode == 0, r.stderr


def forwarded():
    """The offsets in each of the forwarded files, oldest file first."""
    names = sorted(glob.glob(EVE + "*"), key=lambda f: -int((f[len(EVE) + 1 :].split(".")[0]) or 0))
    return {
        os.path.basename(f): [offset(a) for a in parse((gzip.open if f.endswith(".gz") else open)(f, "rt").read())]
        for f in names
    }


def spans(files):
    return {name: f"{o[0]}..{o[-1]}" if o else "empty" for name, o in files.items()}


def counting_rule():
    """The built-in rules, and one that names a client after 20 refused logins."""
    open(T + "/mine.seine", "w").write(
        "use builtin\nrule refusals {\n param window = 5m\n table seen[addr]: counter within window\n"
        " on login_failed { seen[client].add()\n if seen[client].count >= 20 { alert client } }\n}\n"
    )
    return ["--rules", T + "/mine.seine"]


def veth(name):
    """A quiet interface to capture on, and a socket that sends frames to it."""
    sh("sh", "-c", "echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6")
    sh("ip", "link", "add", "name", name, "type", "veth", "peer", "name", name + "o")
    for end in (name, name + "o"):
        sh("ip", "link", "set", "dev", end, "arp", "off", "up")
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    wire.bind((name + "o", 0))
    return wire


def main(body):
    """body returns what is wrong, or nothing."""
    for stop in (signal.SIGTERM, signal.SIGINT):
        signal.signal(stop, lambda *_: sys.exit(2))  # Children must not inherit an ignored SIGINT.
    try:
        bad = body()
        code = 1 if bad else 0
        print("BROKEN:" if bad else "held", bad or "")
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        for p in procs:
            p.kill()
            p.wait()
        if N:
            for n in N.values():
                try:
                    os.kill(n["pid"], signal.SIGCONT)
                except OSError:
                    pass
            cli("down")
        print(T) if os.environ.get("KEEP") else shutil.rmtree(T)
    sys.exit(code)
