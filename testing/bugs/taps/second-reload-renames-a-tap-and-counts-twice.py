#!/usr/bin/env python3
"""West's link is down, so after a reload that adds `n=north` the old process runs on, and stays the one that is sent SIGHUP. The operator corrects the
name to `m=north` and reloads again. "A reload that gives an interface another source name is refused", but the name is checked only against the old
process's taps, not against its running successor's. Both sources accept north's frames for a second, and a threshold fires early.
With `control` the second reload keeps the name."""

import json
import signal
import time

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.frames import udp
from lib.live import await_sources, link, send, up
from lib.local import cli, parse, status
from lib.taps import sent, tap

RULE = """rule many_packets {
    table sent[addr]: counter within 1m
    on packet {
        let n = sent[client]
        n.add(1)
        if n.count >= 30 { alert client }
    }
}
"""


def body():
    def configure(*names):
        open(T + "/seine.toml", "w").write(f'[ingest]\nring = "96MiB"\ninterface = {json.dumps(names)}\n')

    open(T + "/r.seine", "w").write(RULE)
    up("--rules", T + "/r.seine")
    tap("east", "west", "north", witness=False)
    configure("east", "west")
    old = spawn("ingest", S, "ingest", "--dir", D, "--config", T + "/seine.toml")
    await_sources("east", "west")
    link("west", "down")
    time.sleep(0.5)
    configure("east", "west", "n=north")
    old.send_signal(signal.SIGHUP)
    await_sources("n")
    assert old.poll() is None, log("ingest")
    configure("east", "west", "n=north" if CONTROL else "m=north")
    old.send_signal(signal.SIGHUP)
    for i in range(60):
        send("north", [udp(f"10.1.1.{i}", "10.9.0.1", 40000, 7, bytes([j])) for j in range(20)])
        time.sleep(0.1)
    send("north", [udp("10.2.2.2", "10.9.0.1", 40000, 7, bytes([j])) for j in range(40)])
    deadline = time.time() + 30
    while "10.2.2.2" not in (named := [a["src_ip"] for a in parse(cli("alerts").stdout)]):
        assert time.time() < deadline, "the last host was not named"
        time.sleep(0.3)
    print(log("ingest"), "sent", sent["north"], {s["name"]: s["accepted"] for s in status()["sources"]})
    return len(named) > 1 and f"{len(named) - 1} hosts that sent 20 packets passed a threshold of 30"


main(body)
