#!/usr/bin/env python3
"""One host makes the status say `mirror_sampled`, though the mirror shows every frame.

Beside 20 clients with whole handshakes, it forges both sides of 100 connections that have no SYN.

control: those 100 connections have their SYNs."""

from time import sleep

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, Cluster, addr, start
from lib.rules_scenes import CLIENT, SCANNER, SERVER, ingested

cap, lines = Cap(start() + "/tap.pcap"), [(True, b"ping"), (False, b"pong")]
for nth in range(20):
    cap.talk(nth / 10, addr(f"10.0.{nth}.1"), SERVER, 40000, 7000, lines)
for nth in range(100):
    syn = len(cap.frames)
    cap.talk(nth / 50, SCANNER, CLIENT, 40000 + nth, 7000, lines)
    if not CONTROL:
        del cap.frames[syn]
for time in range(3, 12):
    cap.udp(time, CLIENT, SERVER, 40000, 9)
cluster = Cluster()
ingested(cluster, "-r", cap.close(), "--more")
sleep(2)
problems = cluster.status()["named_problems"]
print(problems)
verdict("mirror_sampled" in str(problems))
