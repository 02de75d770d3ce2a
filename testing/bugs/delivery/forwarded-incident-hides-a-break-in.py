#!/usr/bin/env python3
"""A host of ours guesses its way into another, and is then broken into itself. `forward --incidents` sends no line for that.

The receiver's last line says `broken_into` false for as long as the host stays active. The control's host had only guessed.
"""

from lib.base import CONTROL, D, S, T, main, must, say, spawn
from lib.clients import T0, pcap, until
from lib.local import cli, parse_growing, up
from lib.user_rig import guesses, incidents, login

HOST, FILE = "100.64.0.9", T + "/incidents.json"


def attack(t, client, server, user, gets_in):
    return guesses(t, client, server, user, 22) + login(t + 30, client, 30000, server, user, "right", True) * gets_in


def told():
    return [it for it in parse_growing(FILE) if it["source"] == HOST]


def body():
    up("--network", "servers=100.64.0.0/10")
    open(FILE, "w").close()
    spawn("forward", S, "forward", "--dir", D, "--incidents", "--to", FILE)
    must(cli("ingest", "-r", pcap("a.pcap", attack(T0, HOST, "198.51.100.1", "root", not CONTROL)), "--wait"))
    assert until(told)
    must(cli("ingest", "-r", pcap("b.pcap", attack(T0 + 100, "203.0.113.7", HOST, "admin", True)), "--wait"))
    assert incidents()[HOST]["broken_into"]
    is_told = until(lambda: told()[-1]["broken_into"], 12)
    say(told()[-1])
    return not is_told and "the cluster lists the host as broken into, and the receiver's last line denies it"


main(body)
