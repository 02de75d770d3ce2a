#!/usr/bin/env python3
"""The documented upgrade from the last release under traffic, with a config that has lost a tap. "A tap that is no longer there is ended."
It stays open and holds all alerts if its source's name has a dot (the default here).
With `control` the name is plain; with `keep` the config keeps the tap. `setcap` runs the ingress as a user, and holds."""

import json
import os
import shutil
import signal
import sys
import time

from lib import base
from lib.base import D, S, T, log, main, must, sh, spawn, stop
from lib.live import at, await_sources, gaps, now, problems, scans, traffic, up
from lib.local import cli, parse, status
from lib.taps import sent, tap

A = sys.argv[1:]
NAME, WEST = "east", "west" if A else "dc1.west"
AS_USER = "setcap" in A


def install(program):
    shutil.copy(program, T + "/next")
    assert not AS_USER or sh("setcap", "cap_net_raw=ep", T + "/next").returncode == 0
    os.rename(T + "/next", T + "/seine")


def configure(*names):
    open(T + "/seine.toml", "w").write(f'[ingest]\nring = "96MiB"\ninterface = {json.dumps(names)}\n')


def body():
    install(os.environ["SEINE_FORMAT_7"])
    base.S = T + "/seine"
    up()
    tap("east", "west", witness=False)
    configure(NAME + "=east", *[f"{WEST}=west"] * bool(WEST))
    shutil.copytree(D, T + "/user/access", ignore=shutil.ignore_patterns("data", "logs", "nodes.json", "*.sock"))
    os.chmod(T, 0o755)
    AS_USER and sh("chown", "-R", "65534:65534", T + "/user")
    user = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"] * AS_USER
    old = spawn(
        "ingest",
        *user,
        base.S,
        "ingest",
        "--dir",
        T + "/user/access",
        "--spool-dir",
        T + "/user/spool",
        "--config",
        T + "/seine.toml",
    )
    await_sources(NAME, *[WEST] * bool(WEST))
    traffic("east", "west")
    at(2)
    install(S)
    "keep" in A or configure(NAME + "=east")
    "noreload" in A or old.send_signal(signal.SIGHUP)
    at(5)
    r = must(cli("upgrade"))
    at(now() + 15)
    stop.set()
    time.sleep(4)
    named, st = {a["src_ip"] for a in parse(cli("alerts").stdout)}, status()
    due = [c for c, (n, t) in scans.items() if n == "east"]
    lacking = [c for c in due if c not in named]
    print(
        [row for row in log("ingest").splitlines() if "build" not in row][:8],
        f"\nupgrade: {r.returncode}; old: {old.poll()};",
        problems(st),
        dict(sent),
    )
    print([(s["name"], s["standing"], s["accepted"], s["refused"], s["missed"], gaps(s)) for s in st["sources"]])
    return lacking and f"{len(lacking)} of {len(due)} scanners are not named 19 s after the switch"


main(body)
