"""For the scripts on replication: faulty disks, and a comparison with the reference."""

import collections
import json
import os
import signal
import subprocess as sp
import time
from functools import partial

from . import base, local
from .base import D, S, T, say
from .base import sh_or_124 as sh
from .frames import scan as scan
from .local import N, headline

t0 = time.time()


def cli(*a, t=90):
    return sh(S, *a, "--dir", D, t=t)


def log(name):
    return "".join(
        open(f, errors="replace").read() for f in (f"{D}/logs/{name}.log", f"{T}/{name}.log") if os.path.exists(f)
    )


def record(a):
    meta = {k: v for k, v in a["alert"]["metadata"].items() if k not in ("log_offset", "saved_at")}
    return json.dumps({**a, "alert": {**a["alert"], "metadata": meta}}, sort_keys=True)


def status():
    try:
        return json.loads(cli("status", "--json").stdout)
    except ValueError:
        return {}


def verdict():
    return headline(cli("status"))


def tune(**k):
    return [w for n, v in k.items() for w in ("--tune", f"{n}={v}")]


def nodes():
    N.update({n["name"]: n for n in json.load(open(D + "/nodes.json")) if n["name"] not in N})


up = partial(local.up, workers=None)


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


def data(n):
    return N[n]["data_dir"]


def leader(group, st=None):
    return next((g["leader"] for g in (st or status()).get("groups", []) if g["name"] == group), None)


def tmpfs(path, size):
    os.makedirs(path, exist_ok=True)
    assert sh("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path).returncode == 0


def flip(path, at):
    with open(path, "r+b") as f:
        f.seek(at)
        b = f.read(1)[0]
        f.seek(at)
        f.write(bytes([b ^ 0x55]))


def compare(got, want):
    """Returns what is wrong with a log, if anything."""
    g, w = collections.Counter(map(record, got)), collections.Counter(map(record, want))
    missing, extra = list((w - g).elements()), list((g - w).elements())
    say(f"reference {len(want)}, log {len(got)}, missing {len(missing)}, extra {len(extra)}")
    for name, some in (("missing", missing), ("extra", extra)):
        for a in some[:2]:
            say(" ", name, json.loads(a)["timestamp"], json.dumps(json.loads(a)["alert"]["metadata"])[:400])
    return (missing or extra) and f"{len(missing)} alerts missing and {len(extra)} extra, of {len(want)}"


def faulty_disk(name):
    """The environment for a node whose disk obeys the files in the folder that is returned with it. See faulty_disk.c."""
    library, folder = T + "/faulty_disk.so", f"{T}/faults-{name}"
    os.makedirs(folder, exist_ok=True)
    if not os.path.exists(library):
        sp.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library, base.LIB + "/faulty_disk.c"], check=True)
    return {**os.environ, "LD_PRELOAD": library, "FAULTS": folder}, folder
