#!/usr/bin/env python3
"""A new connection goes unread if it has the ports of one whose close was not seen whole, and lower sequence numbers.

The server closes a first connection, and the client's FIN is missed, or never sent. 100 s later the client makes a whole new handshake
from the same port, and 30 FTP guesses. All of it passes for old bytes of the first connection. In `control` that FIN is there.
In `silent` neither end's is.
"""

import sys

from lib.base import CONTROL, main
from lib.clients import T0, detect, ingest, pcap, saved, up
from lib.frames import frame
from lib.local import meta


def connection(t, first_seq, talk, fins):
    steps = [(True, 2, b""), (False, 18, b""), (True, 16, b""), (False, 24, b"220 FTP ready\r\n"), *talk]
    steps += [(False, 17, b""), (True, 16, b""), (True, 17, b""), (False, 16, b"")][: 2 * fins]
    seq, out = {True: first_seq, False: first_seq + 77777}, []
    for i, (is_client, flags, data) in enumerate(steps):
        ends = ("10.1.0.1", "10.9.9.9", 40000, 21) if is_client else ("10.9.9.9", "10.1.0.1", 21, 40000)
        out.append((t + i / 10, frame(*ends, flags, seq[is_client], seq[not is_client] if i else 0, data)))
        seq[is_client] += len(data) + (flags & 3 != 0)
    return out


def body():
    guesses = []
    for n in range(30):
        guesses += [(True, 24, b"USER root\r\n"), (False, 24, b"331 Password\r\n")]
        guesses += [(True, 24, b"PASS guess%d\r\n" % n), (False, 24, b"530 Login incorrect\r\n")]
    fins = 2 if CONTROL else 0 if "silent" in sys.argv else 1
    first = connection(T0, 900_000_000, [(True, 24, b"QUIT\r\n"), (False, 24, b"221 Bye\r\n")], fins)
    later = [(T0 + 130, frame("10.1.0.2", "10.9.9.9", 40000, 80, 2))]
    path = pcap("a.pcap", first + connection(T0 + 100, 300_000_000, guesses, 2) + later)
    up()
    assert ingest("-r", path, "--wait").returncode == 0
    named = [[meta(a, "rule") for a in alerts] for alerts in (detect("-r", path), saved())]
    print(named)
    return not all("password_guessing" in rules for rules in named) and "30 refused guesses name nobody"


main(body)
