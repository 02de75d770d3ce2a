#!/usr/bin/env python3
"""A client logs in on port 993 at its first try, selects a folder, files 12 mails at 1 s each, and fetches one.
It is named as a guesser.

smtp: on port 465 it sends one mail to 12 recipients, each of which the server takes 1 s to accept.
control: the server takes 0.5 s."""

import sys

from lib.base import CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection, udp

IMAP = "smtp" not in sys.argv
SMTP_TURNS = [
    ("EHLO laptop.example", "250-mail.example Hello\r\n250-SIZE 37748736\r\n250-AUTH LOGIN\r\n250 8BITMIME", 0),
    ("AUTH LOGIN", "334 VXNlcm5hbWU6", 0),
    ("YW5uQG1haWwuZXhhbXBsZQ==", "334 UGFzc3dvcmQ6", 0),
    ("bWFkZS11cC1wYXNz", "235 2.7.0 Authentication successful", 0),
    ("MAIL FROM:<ann@mail.example>", "250 2.1.0 Sender OK", 0),
    *[(f"RCPT TO:<person{n}@other.example>", "250 2.1.5 Recipient OK", 1) for n in range(12)],
    ("DATA", "354 Start mail input; end with <CRLF>.<CRLF>", 0),
    ("x" * 9000, "250 2.6.0 Queued mail for delivery", 0),
    ("QUIT", "221 2.0.0 Service closing transmission channel", 0),
]
IMAP_TURNS = [
    ("a01 LOGIN ann made-up-pass", "a01 OK LOGIN completed.", 0),
    (
        "a02 SELECT INBOX/Work",
        "* 40 EXISTS\r\n* 0 RECENT\r\n* OK [UIDVALIDITY 14]\r\na02 OK [READ-WRITE] SELECT completed.",
        0,
    ),
    *[(f"a{n} UID COPY 1{n} Archive", f"a{n} OK COPY completed.", 1) for n in range(10, 22)],
    ("a22 UID FETCH 140 BODY[]", "x" * 9000, 0),
    ("a23 LOGOUT", "* BYE\r\na23 OK LOGOUT completed.", 0),
]


def record(kind, size):
    return bytes([kind, 3, 3]) + size.to_bytes(2, "big") + b"\x9c" * size


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 1, ("203.0.113.7", 40000), ("10.9.9.9", 993 if IMAP else 465))
    link.ask(record(22, 512)), link.answer(record(22, 122) + record(23, 3000))
    link.ask(record(20, 1) + record(23, 69)), link.answer(record(23, 500) + record(23, 60))
    for request, reply, is_slow in IMAP_TURNS if IMAP else SMTP_TURNS:
        link.ask(record(23, len(request) + 19))
        link.at += is_slow * (0.5 if CONTROL else 1)
        link.answer(record(23, len(reply) + 19))
    link.close()
    capture.add(60, udp(("192.0.2.1", 5000), ("192.0.2.2", 6000), b"x"))
    found = both(capture.write(folder + "/a.pcap"))
    return any(found) and f"an honest client is named: {found}"


main(is_faulty)
