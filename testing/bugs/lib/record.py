"""For the scripts that keep a record: separate nodes, cut links, and all that the clients get back."""

import json
import os
import signal
import subprocess as sp
import threading
import time
import urllib.error
import urllib.request

from . import base, taps
from .base import LIB, S, T
from .base import procs as everything
from .base import stop as done
from .taps import witnesses as dumps

os.chdir(T)
procs, commands, keepers = {}, {}, []
R = dict(faults=[], commands=[], polls=[], metrics=[], seen=[], api={}, exits=[], notes=[])
T0 = time.time()
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def sh(c, **k):
    r = sp.run(c, shell=True, capture_output=True, text=True, **k)
    assert not r.returncode, (c, r.stderr[:400])
    return r.stdout


def thread(f, *a):
    t = threading.Thread(target=f, args=a, daemon=True)
    t.start()
    return t


def cli(*a, t=90, dir="c"):
    began = time.time()
    try:
        r = sp.run([S, *map(str, a), "--dir", dir], capture_output=True, text=True, timeout=t)
    except sp.TimeoutExpired as e:
        r = sp.CompletedProcess(a, 124, (e.stdout or b"").decode(), (e.stderr or b"").decode())
    if a[0] not in ("status", "alerts"):
        R["commands"].append(
            dict(
                args=list(map(str, a)), start=began, end=time.time(), rc=r.returncode, out=(r.stdout + r.stderr)[-600:]
            )
        )
    return r


def must(*a, **k):
    r = cli(*a, **k)
    assert r.returncode == 0, (a, r.returncode, r.stderr)
    return r.stdout


def status():
    try:
        return json.loads(cli("status", "--json").stdout or "{}")
    except ValueError:
        return {}


def alerts(*a):
    return [json.loads(row) for row in must("alerts", *a).splitlines()]


def until(f, seconds, what=None):
    found = base.until(f, seconds, 0.2)
    assert found or not what, "timed out: " + what
    return found


def gid(name):
    return 7000 + list(commands).index(name)


def start(*names, **k):
    for n in names:
        log = open(n + ".log", "a")
        procs[n] = sp.Popen([S, *commands[n]], **{"stdout": log, "stderr": log, "stdin": sp.DEVNULL, **k}, group=gid(n))
        everything.append(procs[n])
    return procs[names[-1]]


def run(name, line, **k):
    commands[name] = line.split()
    return start(name, **k)


def sig(kind, *names):
    for n in names:
        procs[n].send_signal(getattr(signal, "SIG" + kind))
    if kind == "KILL":
        [procs[n].wait() for n in names]


MEMORY = ["2GiB", "1GiB"]  # Of a keeper, and of a worker node.


def port(k):
    return 7400 + int(k[1:])


def keeper(k, flags=""):
    keepers.append(k)
    run(k, f"node --dir c/access/{k} --data data-{k} --memory {MEMORY[0]} --http 127.0.0.1:{port(k) + 100} {flags}")


def worker(w, n=2):
    run(w, f"node --dir c/access/worker --name {w} --workers {n} --memory {MEMORY[1]} --http 127.0.0.1:0")


def up(n=3, workers=2, flags="", rules=LIB + "/tally.seine"):
    sh(
        "ip link set lo up; nft add table inet cut; nft 'add chain inet cut out { type filter hook output priority 0; }'"
    )
    sh(
        "nft -f -",
        input="".join(
            f"add rule inet cut out ct state new meta skgid {g} ct mark set {g}\n" for g in range(7000, 7120)
        ),
    )
    must(
        "init",
        *([] if "--shards" in flags else ["--shards", 64]),
        *(["--rules", rules] if rules else []),
        *flags.split(),
        *[w for k in range(1, n + 1) for w in ("--keeper", f"k{k}=127.0.0.1:{7400 + k}")],
    )
    for k in range(1, n + 1):
        keeper(f"k{k}")
    for w in range(1, workers + 1):
        worker(f"w{w}")
    must("keepers", "wait")
    until(lambda: status().get("settled"), 30, "settled")


def cut(pairs, how="drop", side=""):
    """Cuts the connections that each (process, keeper) has opened or opens. `side` is "original" or "reply" to cut one way. Returns the cure."""
    name = f"c{time.monotonic_ns()}"
    side = side and "ct direction " + side
    rules = "".join(
        f"add rule inet cut {name} meta l4proto tcp ct mark {gid(a)} ct original proto-dst {port(k)} {side} {how}\n"
        for a, k in pairs
    )
    sh("nft -f -", input=f"add chain inet cut {name} {{ type filter hook output priority 1; }}\n" + rules)
    return lambda: sh(f"nft flush chain inet cut {name}; nft delete chain inet cut {name}")


def links(name, among=None):
    others = [n for n in (among or commands) if n != name]
    return [(name, k) for k in others if k in keepers] + [(n, name) for n in others if name in keepers]


def leader(group):
    return until(
        lambda: next((g["leader"] for g in status().get("groups", []) if g["name"].startswith(group)), None), 20
    )


def tap(*names, witness=True):
    taps.tap(*names, witness=witness, mtu=9000)
    time.sleep(1)


def stop_dumps():
    time.sleep(1.5)
    for d in dumps.values():
        d.send_signal(signal.SIGINT)
        d.wait()
    return {n: int(next(row for row in open(f"dump-{n}.log") if "captured" in row).split()[0]) for n in dumps}


def ingest(name, n, flags="", ring="96MiB"):
    return run(
        name,
        f"ingest --dir c/access/ingress -i {n}={n} --ring {ring} --spool-dir spool-{n} --receipt {name}.receipt {flags}",
    )


def wire(targets, seed=1, seconds=60, rate=1000, uneven=0, reads=5, gen="", env=()):
    """Starts the traffic. `gen` is a spec of `seine gen` that is mixed in."""
    os.path.exists("wire") or sh(f"gcc -O2 -o wire {LIB}/wire.c")
    args = []
    for i, t in enumerate(targets):
        if gen:
            os.mkfifo(f := f"fifo{time.monotonic_ns()}")
            everything.append(
                sp.Popen(
                    f"exec {S} gen seed={seed},seconds={seconds},taps={len(targets)},tap={i},tiny,{gen} --merged - > {f} 2>/dev/null",
                    shell=True,
                )
            )
        args.append(f"{t if '.' in t else t + 'o'}={f if gen else '-'}")
    everything.append(
        p := sp.Popen(
            ["./wire", *map(str, (seed, seconds, rate, uneven, reads)), *args],
            stdout=sp.PIPE,
            text=True,
            env={**os.environ, **dict(env)},
        )
    )
    return p


def sent(p):
    return {row.split()[0][: -5 if "." in row else -1]: int(row.split()[1]) for row in p.communicate()[0].splitlines()}


def follow():
    p = run("follow", "alerts --dir c/access/reader --follow", stdout=sp.PIPE)
    thread(lambda: [R["seen"].append((time.time(), json.loads(row))) for row in p.stdout])


def get(k, path, t=8):
    try:
        with opener.open(f"http://127.0.0.1:{port(k) + 100}{path}", timeout=t) as r:
            return r.status, r.headers, r.read().decode()
    except urllib.error.HTTPError as e:
        return e.code, e.headers, ""
    except Exception:
        return 0, {}, ""


def read_api(name, choose, limit=200):
    """Pages through the log as a shipper would."""
    pages, at, mark = R["api"].setdefault(name, []), 0, ""
    while not done.is_set():
        asked, k = time.time(), choose()
        code, head, body = get(k, f"/api/alerts?from={at}&mark={mark}&limit={limit}&wait=1")
        if code == 200:
            pages.append(
                dict(
                    asked=asked,
                    keeper=k,
                    start=at,
                    next=int(head["Seine-Next-Offset"]),
                    limit=limit,
                    lines=body.splitlines(),
                )
            )
            at, mark = pages[-1]["next"], head["Seine-Log-Mark"]
        elif code == 409:
            R["notes"].append(f"A1 {k} takes offset {at} and mark {mark} for another log's at t={asked - T0:.1f}")
        time.sleep(0.4)


def poll(k, every=0.7):
    while not done.wait(every):
        asked = time.time()
        code, _, body = get(k, "/api/status")
        if code != 200:
            continue
        s = json.loads(body)
        R["polls"].append(
            dict(
                asked=asked,
                at=time.time(),
                keeper=k,
                **{
                    f: s.get(f)
                    for f in (
                        "keeping_up",
                        "named_problems",
                        "packets",
                        "alerts",
                        "saved_ns",
                        "horizon_ns",
                        "delay_ms",
                        "withheld_events",
                    )
                },
            )
        )


def poll_metrics(choose):
    while not done.wait(1):
        asked, k = time.time(), choose()
        code, _, body = get(k, "/metrics")
        if code == 200:
            R["metrics"].append(
                dict(
                    asked=asked,
                    at=time.time(),
                    keeper=k,
                    m={
                        row.rsplit(" ", 1)[0]: float(row.rsplit(" ", 1)[1])
                        for row in body.splitlines()
                        if row.startswith(("seine_cluster", "seine_source"))
                        and not row.startswith("seine_cluster_problem{")
                    },
                )
            )


def detect(*a):
    r = sp.run([S, "detect", *map(str, a)], capture_output=True, text=True)
    assert r.returncode in (0, 3), r.stderr
    return [json.loads(row) for row in r.stdout.splitlines()]
