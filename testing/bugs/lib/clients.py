"""For the scripts on files, the forwarder and the API."""

import glob
import gzip
import os
import urllib.error
import urllib.request

from . import base
from .base import D, S, T, must, sh, spawn
from .frames import frame
from .frames import pcap as write_pcap
from .local import N, cli, meta, nodes, parse, parse_growing, status

T0 = 1790000000
EVE = T + "/log/eve.json"
os.mkdir(T + "/log", 0o755)


def offset(a):
    return int(meta(a, "log_offset"))


def source(name):
    return next(s for s in status()["sources"] if s["name"] == name)


def saved(*flags):
    r = cli("alerts", *flags)
    assert r.returncode == 0, r.stderr
    return parse(r.stdout)


def detect(*flags):
    return parse(sh(S, "detect", *flags).stdout)


def up(*flags):
    must(cli("up", "--workers", 2, "--memory", "1GiB", *flags))
    N.update(nodes())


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
    return bool(base.until(test, seconds, 0.05))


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


def pcap(name, timed):
    path = f"{T}/{name}"
    os.makedirs(os.path.dirname(path), exist_ok=True)
    return write_pcap(path, timed)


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
        os.path.basename(f): [
            offset(a) for a in (parse(gzip.open(f, "rt").read()) if f.endswith(".gz") else parse_growing(f))
        ]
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
