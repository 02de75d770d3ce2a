#!/usr/bin/env python3
"""Clients in one VXLAN tunnel each open one connection and send a full-sized ClientHello, which the tunnel fragments. The workers are
starved, so ingress sheds groups of address pairs. Each pair must be seen whole or not at all. It is cut if its handshake
is accepted and its hello refused, or the other way round.

reversed: each hello's second fragment comes before its first, so nothing shows its pair.
control: the tunnel does not fragment."""

import sys
import time

from lib.base import CONTROL, D, S, T, log, main, spawn
from lib.local import N, cli, meta, parse, sig, status, up
from lib.rules import SYN, Cap, addr, ether, ip, write
from lib.rules_scenes import COLLECTOR, MIRROR, SERVER, hello, vxlan

MORE_FRAGMENTS, FIRST_BYTES, SECONDS, RATE = 0x2000, 1480, 60, 200
RULES = f"""rule hello {{ on tls_hello {{ alert client }} }}
rule syn {{ on flow_started {{ if flags == {SYN} {{ alert client }} }} }}"""
TABLES = " ".join(f"table t{nth}[flow]: counter within 1s" for nth in range(20))
STEPS = " ".join(f"t{nth}[flow].add() if t{nth}[flow].count >= 99 {{ alert client }}" for nth in range(20))
BALLAST = "".join(f"\nrule slow{nth} {{ {TABLES} on packet {{ {STEPS} }} }}" for nth in range(60))


def body():
    inner, tap = Cap(None), Cap(T + "/tap.pcap")
    for nth in range(SECONDS * RATE):
        client = addr(f"11.1.{nth // 250}.{nth % 250 + 1}")
        inner.talk(nth / RATE, client, SERVER, 40000, 443, [(True, hello(b"a.example", 1380))], step=1e-5)
    for nth, (us, _, frame, _) in enumerate(inner.frames):
        datagram, ident = vxlan(frame[14:]), nth // 6
        head, rest = (datagram, b"") if CONTROL else (datagram[:FIRST_BYTES], datagram[FIRST_BYTES:])
        pieces = [(head, MORE_FRAGMENTS), (rest, FIRST_BYTES // 8)] if rest else [(head, 0)]
        for piece, place in pieces[:: -1 if "reversed" in sys.argv else 1]:
            tap.frame(us / 1e6, ether(ip(MIRROR, COLLECTOR, 17, piece, ident=ident, frag=place)))
    up("--rules", write("r.seine", RULES + BALLAST))
    workers = [name for name in N if "worker" in name]
    ingest = spawn("ingest", S, "ingest", "--dir", D, "-r", tap.close(), "--pace", "realtime", "--shed", "--wait")
    end = time.time() + SECONDS
    while time.time() < end:
        sig("STOP", *workers)
        time.sleep(0.3)
        sig("CONT", *workers)
        time.sleep(0.015)
    ingest.wait(60)
    alerts, refused = parse(cli("alerts").stdout), status()["packets"]["refused"]
    assert refused, "nothing was shed: " + log("ingest")
    syns, hellos = ({it["src_ip"] for it in alerts if meta(it, "rule") == rule} for rule in ("syn", "hello"))
    print(refused, "frames are refused;", len(syns & hellos), "pairs are whole")
    return (
        len(syns ^ hellos) > 100
        and f"{len(syns - hellos)} pairs lack only their hello, and {len(hellos - syns)} have only that"
    )


main(body)
