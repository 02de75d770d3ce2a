#!/usr/bin/env python3
"""A silence is for one server, a honeypot. A stranger guesses there 20 times, and then 15 times at each of 10 real servers.

It has no incident and is not blocked, though 150 of its 170 attempts went to servers that no silence covers.
The control's guesser comes to the honeypot last.
"""

from lib.base import CONTROL, main, must, say
from lib.clients import T0, pcap
from lib.local import cli, up
from lib.user_rig import blocked, guesses, incidents

HONEYPOT, GUESSER = "100.64.99.9", "203.0.113.7"


def body():
    up("--network", "servers=100.64.0.0/10")
    must(cli("silence", "add", "--server", HONEYPOT, "--for", "1h", "--why", "honeypot"))
    targets = [(HONEYPOT, 20)] + [(f"100.64.{i}.9", 15) for i in range(10)]
    start = T0 - T0 % 900 + 10
    frames = []
    for n, (server, count) in enumerate(targets[::-1] if CONTROL else targets):
        frames += guesses(start + 20 * n, GUESSER, server, "root", count)
    must(cli("ingest", "-r", pcap("a.pcap", frames), "--wait"))
    say(cli("alerts", "--table").stdout, cli("incidents").stdout)
    is_shown = GUESSER in incidents() and GUESSER in blocked()
    return not is_shown and "150 guesses at 10 servers outside the silence give no incident and no block"


main(body)
