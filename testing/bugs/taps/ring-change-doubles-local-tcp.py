#!/usr/bin/env python3
"""A real TCP connection of this machine is mirrored onto a tap with `tc mirred`, as the traffic of containers is. Such frames carry no
stamp of receipt, so each capture stamps them by itself. When ingress replaces its ring, it then takes the frames that are in both rings
twice. A rule that counts packets then counts more than the reference.
  address (default)  The host gives the mirror port an address, so capture moves from the eBPF program to a packet socket.
  start              Without eBPF, an ingress with the default ring just starts. Its first small ring is replaced by the large one.
With `control` no ring is replaced."""

import socket
import sys
import threading
import time

from lib.base import CONTROL, T, log, main, sh, spawn
from lib.frames import udp
from lib.live import WITHOUT_EBPF, await_sources, container, finish, ingest, send, source, up
from lib.local import key
from lib.taps import tap

RULE = """use builtin
rule tally {
    param window = 1h
    table seen[addr, addr]: counter within window
    on packet {
        if proto == TCP { seen[client, server].add() }
        if proto == UDP and server_port == 8 and seen[client, server].count + client_port > 0 { alert client with { n: seen[client, server].count } }
    }
}"""
CLIENT = """
import socket, sys, time
s = socket.create_connection(("10.5.0.1", 5000)); s.setsockopt(6, socket.TCP_NODELAY, 1); end = time.time() + float(sys.argv[1])
while time.time() < end: s.send(b"x" * 20); time.sleep(0.0002)
"""


def body():
    at_start = "start" in sys.argv
    open(T + "/tally.seine", "w").write(RULE)
    up("--rules", T + "/tally.seine")
    tap("east")
    far = container("far", "sleep", 170)
    there = f"nsenter -t {far.pid} -n"
    r = sh(
        "sh",
        "-ec",
        f"""ip link add near type veth peer name far netns {far.pid}; ip addr add 10.5.0.1/24 dev near; ip link set near up
        {there} sh -ec 'echo 1 > /proc/sys/net/ipv6/conf/far/disable_ipv6; ip addr add 10.5.0.2/24 dev far; ip link set far up'
        tc qdisc add dev near clsact
        for way in ingress egress; do tc filter add dev near $way protocol ip u32 match u32 0 0 action mirred egress mirror dev easto; done""",
    )
    assert r.returncode == 0, r.stderr
    server = socket.create_server(("10.5.0.1", 5000))

    def serve():
        c, _ = server.accept()
        while c.recv(65536):
            pass
        c.close()

    threading.Thread(target=serve, daemon=True).start()
    if at_start:
        ingest("ingest", "east", pre=WITHOUT_EBPF, ring="96MiB" if CONTROL else None)
        while not source("east"):
            time.sleep(0.01)
    else:
        ingest("ingest", "east")
        await_sources("east")
    client = spawn("client", *there.split(), sys.executable, "-c", CLIENT, 8)
    time.sleep(3)
    if not (at_start or CONTROL):
        sh("ip", "addr", "add", "192.0.2.1/32", "dev", "east")
    assert client.wait() == 0, log("client")
    time.sleep(1)
    send("east", [udp("10.5.0.2", "10.5.0.1", 40000, 8)])
    missing, extra, count = finish(rules=["--rules", T + "/tally.seine"])
    print(log("ingest").strip())
    got, want = (
        [int(a["alert"]["metadata"]["n"][0]) for a in alerts if key(a)[0] == "tally"]
        for alerts in (finish.saved, finish.ref)
    )
    print("the rule counted", got, "packets, and in the reference", want)
    surplus = -count["east"]["uncounted"]
    return [
        b
        for b in (
            surplus and f"{surplus} more frames are counted than the wire had",
            got != want and f"the rule counted {got} for {want}",
        )
        if b
    ]


main(body)
