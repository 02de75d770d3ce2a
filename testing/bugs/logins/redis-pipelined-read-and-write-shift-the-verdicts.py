#!/usr/bin/env python3
"""A Redis client sends PING, SELECT and two logins, each in its own segment, before any reply. `eve` is refused and `cat` logs in,
but Seine says that `cat` was refused and nobody let in. Nothing is lost, and there is one tap. In `control` there is no SELECT."""

from lib.base import CONTROL, LIB
from lib.field import both, main
from lib.wire import Capture, Connection

AUTH = b"*3\r\n$4\r\nAUTH\r\n$3\r\n%s\r\n$1\r\nx\r\n"
TURNS = [
    (b"*1\r\n$4\r\nPING\r\n", b"+PONG\r\n"),
    *[(b"*2\r\n$6\r\nSELECT\r\n$1\r\n1\r\n", b"+OK\r\n")] * (not CONTROL),
    (AUTH % b"eve", b"-WRONGPASS invalid username-password pair or user is disabled.\r\n"),
    (AUTH % b"cat", b"+OK\r\n"),
]


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.1", 40000), ("198.51.100.1", 6379))
    [link.ask(request) for request, _ in TURNS], [link.answer(reply) for _, reply in TURNS]
    link.close()
    found = both(capture.write(folder + "/tap.pcap"), "--rules", LIB + "/events.seine")
    verdicts = [[(rule, subject.split()[2]) for rule, _, subject in it if rule != "started"] for it in found]
    return verdicts != [[("failed", "eve"), ("succeeded", "cat")]] * 2 and str(verdicts)


main(is_faulty)
