#!/usr/bin/env python3
"""A guesser hides a whole connection behind a FIN and a byte that lie far outside the server's window.

It holds back its ACK, so the server repeats its SYN-ACK after 1 s. After the FIN that starts a new flow, which has forgotten the client's SYN.
The stray byte then sets the stream's start, and 30 FTP guesses pass for old bytes. With `rst` it sends a RST in the FIN's place.
In `control` it sends neither.
"""

import sys

from lib.base import CONTROL, main
from lib.clients import T0, detect, ingest, pcap, saved, up
from lib.frames import frame
from lib.local import meta

UP, DOWN = ("10.1.0.1", "10.9.9.9", 40000, 21), ("10.9.9.9", "10.1.0.1", 21, 40000)


def body():
    syn_ack = frame(*DOWN, 18, 9000, 1001)
    sent = [(T0, frame(*UP, 2, 1000)), (T0 + 0.01, syn_ack)]
    sent += [(T0 + 0.1, frame(*UP, 4 if "rst" in sys.argv else 17, 5_000_000, 9001))] * (not CONTROL)
    sent += [(T0 + 1.01, syn_ack), (T0 + 1.1, frame(*UP, 24, 1_000_000, 9001, b"x"))]
    steps, seq = [(True, b""), (False, b"220 FTP ready\r\n")], {True: 1001, False: 9001}
    for n in range(30):
        steps += [(True, b"USER root\r\n"), (False, b"331 Password\r\n")]
        steps += [(True, b"PASS guess%d\r\n" % n), (False, b"530 Login incorrect\r\n")]
    for i, (is_client, data) in enumerate(steps):
        ends = UP if is_client else DOWN
        sent.append((T0 + 2 + i / 10, frame(*ends, 24 if data else 16, seq[is_client], seq[not is_client], data)))
        seq[is_client] += len(data)
    path = pcap("a.pcap", sent + [(T0 + 40, frame("10.1.0.2", "10.9.9.9", 40000, 80, 2))])
    up()
    assert ingest("-r", path, "--wait").returncode == 0
    named = [[meta(a, "rule") for a in alerts] for alerts in (detect("-r", path), saved())]
    print(named)
    return not all("password_guessing" in rules for rules in named) and "30 refused guesses name nobody"


main(body)
