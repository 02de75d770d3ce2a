#!/usr/bin/env python3
"""`seine keepers wait` says "Every replica has caught up" while a keeper that was paused is far behind, and the stop that it allows holds all alerts.

k3 is frozen while a capture is ingested, and thaws. Its link takes 16 Mbit/s. Under a live tap, `keepers wait` then runs, and k1 is stopped, as
for a reboot. Alerts must come within 15 s. With `control` k3 is killed and started again instead of frozen, and `keepers wait` does wait."""

import json
import signal
import subprocess as sp
import threading
import time

from lib.base import CONTROL, D, P, must, say, spawn
from lib.local import key
from lib.operator import S, cli, end, ingest, init, keeper, main, ready, scanners, sh, status, traffic, until, worker
from lib.taps import tap


def behind():
    return [g["name"] for g in status().get("groups", []) if "k3" not in g["caught_up"]]


def body():
    init(3, "--journals", 1)
    [keeper(k) for k in ("k1", "k2", "k3")]
    worker("w1")
    ready()
    tap("east")
    for line in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:3 htb rate 16mbit burst 128k",
        "filter add dev lo parent 1: u32 match ip dst 127.0.0.3 flowid 1:3",
    ):
        must(sh("tc", *line.split()))
    end("k3") if CONTROL else P["k3"].send_signal(signal.SIGSTOP)
    must(
        cli(
            "ingest", "-r", f"old=gen:rate=200k,seconds=60,taps=1,attacks=none,start={int(time.time()) - 200}", "--wait"
        )
    )
    ingest("in", d=D + "/access/ingress")
    follow, seen = spawn("follow", S, "alerts", "--dir", D, "--follow", stdout=sp.PIPE), {}
    threading.Thread(
        target=lambda: [seen.setdefault(key(json.loads(row))[1].split()[0], time.time()) for row in follow.stdout],
        daemon=True,
    ).start()
    keeper("k3") if CONTROL else P["k3"].send_signal(signal.SIGCONT)
    time.sleep(3)
    traffic(slow=False)
    began = time.time()
    must(cli("keepers", "wait", t=120))
    say(
        f"wait returned after {time.time() - began:.1f} s; the status has k3 behind in {behind()};",
        {g["name"]: g["disk_bytes"] >> 20 for g in status()["groups"]},
    )
    end("k1", sig=signal.SIGTERM)
    stopped = time.time()
    time.sleep(5)
    due = [(at, s) for at, s in scanners if at > stopped]
    until(lambda: all(s in seen for _, s in due), 80)
    worst = max(seen.get(s, time.time()) - at for at, s in due)
    say(f"the longest delay is {worst:.1f} s")
    return worst > 15 and f"alerts stood still for {worst:.0f} s"


main(body)
