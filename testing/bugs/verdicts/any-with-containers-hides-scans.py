#!/usr/bin/env python3
"""V4-1 with a real network stack: `-i any`, and containers that each talk TCP both ways with the host for a second, and end. `noipv6`: the host has IPv6 off."""

import socket
import sys
import threading
import time

from lib.base import log, main, sh, stop
from lib.live import at, await_sources, container, gaps, ingest, problems, scans, source, traffic, up
from lib.local import follow, seen
from lib.taps import tap


def body():
    up()
    tap("east", witness=False)
    "noipv6" in sys.argv or sh("sh", "-c", "echo 0 > /proc/sys/net/ipv6/conf/default/disable_ipv6")
    sh("sh", "-c", "ip link add br0 type bridge; ip addr add 172.30.0.1/24 dev br0; ip link set br0 up")
    srv = socket.create_server(("172.30.0.1", 8000))

    def serve():
        while True:
            c, _ = srv.accept()
            c.recv(9)
            c.send(b"ok")
            c.close()

    threading.Thread(target=serve, daemon=True).start()
    follow()
    ingest("first", "any")
    await_sources("any")
    traffic("east", every=0.2)
    at(2)
    for i in range(6):
        p = container(
            "box",
            "sh",
            "-c",
            f"sleep .4; until ip link show eth0 >/dev/null; do sleep .05; done; ip addr add 172.30.0.{i + 2}/24 dev eth0; ip link set eth0 up; sleep .6; for i in 1 2 3; do bash -c 'exec 3<>/dev/tcp/172.30.0.1/8000; echo hi >&3; cat <&3'; sleep .3; done",
        )
        time.sleep(0.2)
        sh("sh", "-c", f"ip link add v{i} type veth peer name eth0 netns {p.pid}; ip link set v{i} master br0 up")
        p.wait()
        time.sleep(0.5)
    stop.set()
    time.sleep(4)
    lacking = set(scans) - {a["src_ip"] for _, a in seen}
    print(log("box"), len(scans), problems(), gaps(source("any")))
    return lacking and f"{len(lacking)} scanners unnamed"


main(body)
