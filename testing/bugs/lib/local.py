"""A cluster as `seine up` makes it, and its alerts."""

import json
import os
import signal
import subprocess as sp
import threading
import time

from . import base
from .base import D, must, sh, spawn, until

# The nodes by their names, and each alert that the follower has printed, with its time.
N, seen = {}, []


def cli(*a, t=90, **k):
    return sh(base.S, *a, "--dir", D, t=t, **k)


def parse(text):
    return [json.loads(line) for line in text.split("\n") if line]


def parse_growing(path):
    """A file that is being appended to can be seen in the middle of a write. A line that stays torn is an error."""
    end = time.time() + 5
    while (text := open(path).read()) and not text.endswith("\n") and time.time() < end:
        time.sleep(0.01)
    return parse(text)


def meta(a, field):
    return a["alert"]["metadata"][field][0]


def key(a):
    return tuple(meta(a, f) for f in ("rule", "subject", "window"))


def status():
    return json.loads(cli("status", "--json").stdout or "{}")


def wait_for_taps(*names):
    """What is sent before an ingress captures reaches only tcpdump."""
    assert until(lambda: {*names} <= {s["name"] for s in status().get("sources", [])}, 30, 0.1), "a tap has not begun"


def headline(r):
    """The verdict and the first problems in the result of `seine status`."""
    return " | ".join((r.stdout + r.stderr).split("\n\n")[0].split("\n")[:6])[:700]


def verdict():
    return headline(cli("status"))


def nodes(d=None):
    return {n["name"]: n for n in json.load(open((d or D) + "/nodes.json"))}


def up(*flags, workers=2, memory="1GiB", t=90):
    """`workers` and `memory` apply unless the flags have them. None leaves the program's own default."""
    usual = {"--workers": workers, "--memory": memory}
    must(
        cli(
            "up",
            *[w for flag, value in usual.items() if value and flag not in flags for w in (flag, value)],
            *flags,
            t=t,
        )
    )
    N.update(nodes())


def sig(s, *names):
    for n in names:
        os.kill(N[n]["pid"], getattr(signal, "SIG" + s))


def start(*names, **k):
    for n in names:
        N[n]["pid"] = spawn(n, *N[n]["command"], **k).pid


def follow(*flags):
    p = spawn("follow", base.S, "alerts", "--dir", D, "--follow", *flags, stdout=sp.PIPE)

    def read():
        for line in p.stdout:
            seen.append((time.time(), json.loads(line)))

    threading.Thread(target=read, daemon=True).start()
    return p
