#!/usr/bin/env python3
"""An FTP server listens on port 25. A stranger guesses 30 times and gets in, and no rule names it.

protocols.md: FTP is known on any port, and "passing for one hides nothing from another". The control's port is 2121.
"""

import struct

from lib.base import CONTROL, main, must, say
from lib.clients import T0, pcap, saved
from lib.local import cli, meta, up
from lib.user_rig import guesses, login


def moved(frame):
    return (
        frame[:34]
        + frame[34:38].replace(struct.pack(">H", 21), struct.pack(">H", 2121 if CONTROL else 25))
        + frame[38:]
    )


def body():
    up()
    frames = guesses(T0, "203.0.113.7", "100.64.0.9", "root", 30, first_port=30000)
    frames += login(T0 + 31, "203.0.113.7", 31000, "100.64.0.9", "root", "right", True)
    must(cli("ingest", "-r", pcap("a.pcap", [(t, moved(f)) for t, f in frames]), "--wait"))
    say(rules := {meta(a, "rule") for a in saved()})
    return (missed := {"password_guessing", "guess_succeeded"} - rules) and f"no alert of {sorted(missed)}"


main(body)
