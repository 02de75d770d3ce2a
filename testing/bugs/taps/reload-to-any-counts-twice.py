#!/usr/bin/env python3
"""The operator replaces `interface = ["east"]` by `["any"]` and reloads. A reload that gives an interface another source name is to be
refused, since its frames would count twice. This one is not, and both sources accept east's frames for a second, so a threshold fires
early. With `control` the config stays as it was."""

import signal
import time

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.frames import udp
from lib.live import await_sources, send, up
from lib.local import cli, parse
from lib.taps import tap

RULE = """rule many_packets {
    table sent[addr]: counter within 1m
    on packet {
        if client not in 10.0.0.0/8 { return }
        let n = sent[client]
        n.add(1)
        if n.count >= 50 { alert client }
    }
}
"""


def body():
    def configure(name):
        open(T + "/seine.toml", "w").write(f'[ingest]\nring = "96MiB"\ninterface = ["{name}"]\n')

    open(T + "/r.seine", "w").write(RULE)
    up("--rules", T + "/r.seine")
    tap("east", witness=False)
    configure("east")
    old = spawn("ingest", S, "ingest", "--dir", D, "--config", T + "/seine.toml")
    await_sources("east")
    configure("east" if CONTROL else "any")
    old.send_signal(signal.SIGHUP)
    # `any` also reads the veth's other end, and so sees each frame twice by itself. 20 frames count as 40 there, and as 60 with east's.
    for i in range(50):
        send("east", [udp(f"10.1.1.{i}", "10.9.0.1", 40000, 7, bytes([j])) for j in range(20)])
        time.sleep(0.1)
    send("east", [udp("10.2.2.2", "10.9.0.1", 40000, 7, bytes([j])) for j in range(60)])
    time.sleep(3)
    named = [a["src_ip"] for a in parse(cli("alerts").stdout)]
    print(log("ingest"), named)
    assert named.count("10.2.2.2") == 1
    return len(named) > 1 and f"{len(named) - 1} hosts that sent 20 packets passed a threshold of 50"


main(body)
