#!/usr/bin/env python3
"""An SSH guesser who leaves 30 connections without FIN or RST is not named, even once their flows have timed out.

Each has one refused password, whose refusal could be a prompt until the next exchange or the close shows otherwise.

control: he closes them."""

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, detect, start
from lib.rules_scenes import CLIENT, SCANNER, SERVER, named, ssh

cap = Cap(start() + "/tap.pcap")
for nth in range(30):
    lines = ssh("libssh", "OpenSSH_9.2p1", "chacha20", ">52 <52 >68 <68 >100 <68")
    cap.talk(nth, SCANNER, SERVER, 40000 + nth, 22, lines, close=CONTROL)
for time in range(0, 400, 20):
    cap.udp(time, CLIENT, SERVER, 40000, 9)
alerts = named(detect("-r", cap.close()))
print(alerts)
verdict(not alerts)
