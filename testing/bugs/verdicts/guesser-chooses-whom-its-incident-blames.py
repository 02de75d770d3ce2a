#!/usr/bin/env python3
"""A subscriber guesses at 15 servers, with its neighbour's address and port block as the user's name.

The neighbour, who sends no packet, gets an incident among our hosts that attack. So does all of 0.0.0.0/0, by a second name.
The control uses plain names.
"""

from lib.base import CONTROL, main, must, say
from lib.clients import T0, pcap
from lib.local import cli, up
from lib.user_rig import incidents, login


def body():
    up("--network", "subscribers=100.64.0.0/10", "--port-block", "192.0.2.0/24=512")
    frames = []
    for n, (client, user) in enumerate([("192.0.2.50", "192.0.2.50:4096-4607"), ("203.0.113.7", "0.0.0.0/0")]):
        user = f"admin{n}" if CONTROL else user
        for i in range(16):
            frames += login(T0 + 20 * n + i, client, 1100 + i, f"198.51.{i}.9", user, f"pw{i}", False)
    must(cli("ingest", "-r", pcap("a.pcap", frames), "--wait"))
    found = incidents()
    say(cli("incidents").stdout, cli("incidents", "--ours").stdout)
    assert found, "nobody was named"
    named = [(source, it["client_ports"], it["ours"]) for source, it in found.items()]
    framed = [it for it in named if it[1] == "4096-4607" or it[0] == "0.0.0.0/0"]
    return framed and f"incidents blame {framed}, which only the guessers' user names held"


main(body)
