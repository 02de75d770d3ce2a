#!/usr/bin/env python3
"""A stranger breaks into our server as bob, and the victim's incident is handled. Two minutes later it guesses root's password there too.

The incident stays handled, with one attempt. The control's second break-in comes in the rule's next window.
"""

from lib.base import CONTROL, main, must, say
from lib.clients import T0, pcap
from lib.local import cli, up
from lib.user_rig import guesses, incidents, login

GUESSER, SERVER = "203.0.113.7", "100.64.0.9"


def break_in(t, user, port):
    frames = guesses(t, GUESSER, SERVER, user, 12, first_port=port) + login(
        t + 13, GUESSER, port + 99, SERVER, user, "right", True
    )
    must(cli("ingest", "-r", pcap(user + ".pcap", frames), "--wait"))


def body():
    up("--network", "servers=100.64.0.0/10")
    start = T0 - T0 % 300
    break_in(start, "bob", 20000)
    must(cli("incidents", "handle", incidents()[SERVER]["id"], "--why", "bob has a new password"))
    break_in(start + (300 if CONTROL else 120), "root", 21000)
    say(victim := incidents()[SERVER])
    return victim["handled"] and "the victim stays handled after a break-in as root"


main(body)
