#!/usr/bin/env python3
"""A tap is given a name in the config file, and the ingress is reloaded. The old process never ends, so every frame counts twice for good.

With `control` the name stays."""

import signal
import time

from lib.base import CONTROL, D, T, say, spawn
from lib.local import wait_for_taps
from lib.operator import S, finish, main, scan, until, up
from lib.taps import send, tap

RULE = """rule many_packets {
    title "Many packets"
    table sent[addr]: counter within 1m
    on packet {
        let n = sent[client]
        n.add(1)
        if n.count >= 50 { alert client saying "sent {n.count} packets" }
    }
}
"""


def body():
    rules, config = T + "/r.seine", T + "/seine.toml"
    open(rules, "w").write(RULE)
    up("--rules", rules)
    tap("east")

    def write(name):
        open(config, "w").write(f'[ingest]\ninterface = ["{name}"]\nring = "96MiB"\n')

    write("east")
    old = spawn("in", S, "ingest", "--dir", D, "--config", config)
    time.sleep(2)
    wait_for_taps("east")
    write("east" if CONTROL else "core=east")
    old.send_signal(signal.SIGHUP)
    until(lambda: old.poll() is not None, 10)
    send("east", scan("10.1.1.1", 30) + scan("10.1.1.2", 60))
    missing, extra, _ = finish(3, rules=["--rules", rules])
    say("old ingress's exit:", old.poll(), [(s["name"], s["accepted"]) for s in finish.status["sources"]])
    if extra:
        return f"30 packets passed a threshold of 50: {extra}"


main(body)
