#!/usr/bin/env python3
"""A tap sees only what our IMAP server sends. A stranger guesses 30 times, and never gets in.

Dovecot's own reply to CAPABILITY, "OK Pre-login capabilities listed", passes for a login, so the server is listed as broken into.
The lines are those of Dovecot 2.3 with curl. With `pop3` it is "+OK Name is a valid mailbox", which Cyrus says to USER.
The control's server has other words there.
"""

import sys

from lib.base import CONTROL, main, must, say
from lib.clients import T0, pcap
from lib.frames import frame
from lib.local import cli, up
from lib.user_rig import incidents

LISTED = b"CAPABILITY completed" if CONTROL else b"Pre-login capabilities listed, post-login capabilities have more."
# Each with the length of what the client has sent before it.
REPLIES = [
    (0, b"* OK [CAPABILITY IMAP4rev1 SASL-IR ID AUTH=PLAIN] Dovecot (Debian) ready.\r\n"),
    (17, b"* CAPABILITY IMAP4rev1 SASL-IR ID AUTH=PLAIN\r\nA001 OK " + LISTED + b"\r\n"),
    (46, b"A002 NO [AUTHENTICATIONFAILED] Authentication failed.\r\n"),
]
PORT = 110 if "pop3" in sys.argv else 143
if PORT == 110:
    NAMED = b"+OK\r\n" if CONTROL else b"+OK Name is a valid mailbox\r\n"
    REPLIES = [(0, b"+OK mail Cyrus POP3 server ready\r\n"), (12, NAMED), (14, b"-ERR [AUTH] Invalid login\r\n")]


def guess(t, port):
    ends, seq, ack = ("100.64.0.9", "203.0.113.7", PORT, port), 5001, 1001
    out = [(t, frame(*ends, 18, seq - 1, ack))]
    for i, (sent, reply) in enumerate(REPLIES, 1):
        ack += sent
        out.append((t + i / 100, frame(*ends, 24, seq, ack, reply)))
        seq += len(reply)
    return out + [(t + 0.05, frame(*ends, 17, seq, ack + 1))]


def body():
    up("--network", "servers=100.64.0.0/10")
    must(cli("ingest", "-r", pcap("a.pcap", [f for i in range(30) for f in guess(T0 + i, 30000 + i)]), "--wait"))
    say(cli("alerts", "--table").stdout, cli("incidents").stdout)
    found = incidents()
    if "203.0.113.7" not in found:
        return "the guesser is not named"
    return [
        f"{it['source']} is listed as broken into, with severity {it['severity']}"
        for it in found.values()
        if it["broken_into"]
    ]


main(body)
