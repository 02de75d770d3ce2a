"""For the scripts on the operator's tools: an installed program, and clusters as on several machines."""

import json
import os
import shutil
import signal
import threading
import time

from . import base, taps
from .base import D, P, T, log, must, say, spawn, stop
from .frames import frame, pcap, scan
from .local import headline, parse
from .reference import detect, difference, whole_captures
from .taps import send, wires

NEW, OLD = os.environ.get("SEINE", "seine"), os.environ.get("OLD")
S = base.S = T + "/bin/seine"
t0 = time.time()
os.environ["XDG_STATE_HOME"] = T + "/state"


def sh(*a, t=60):
    return base.sh_or_124(*a, t=t)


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


def end(*names, sig=signal.SIGKILL):
    for n in names:
        P[n].send_signal(sig)
    for n in names:
        P[n].wait(60)


def tail(name, n=4):
    return "\n        ".join(line[:260].replace(T + "/", "") for line in log(name).splitlines()[-n:])


def status(d=None):
    return json.loads(cli("status", "--json", d=d).stdout or "{}")


def verdict(d=None):
    return headline(cli("status", d=d))


def alerts(d=None):
    return parse(must(cli("alerts", d=d)).stdout)


def until(test, t=30):
    return bool(base.until(test, t, 0.2))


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


scanners = []


def ingest(name, n="east", *flags, d=None):
    return spawn(name, S, "ingest", "--dir", d or D, "-i", f"{n}={n}", "--ring", "96MiB", *flags)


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
    finish.status, finish.saved = status(d), alerts(d)
    expected, count = detect(whole_captures(), rules, reference), taps.counts(finish.status, wires)
    say(f"{count}\n        status: {verdict(d)}")
    return *difference(expected, finish.saved, only), count


def main(body, program=None):
    install(program or NEW)
    base.main(body)
