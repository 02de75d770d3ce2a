#!/usr/bin/env python3
"""After one good Telnet login, 30 refused ones in the same connection count for nothing.

The guesser enters as `guest`, runs `login`, and tries passwords for `root`. In the control he makes the same tries without
entering first.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import detect, main
from lib.wire import Capture, Connection


def log_in(link, user, password, reply):
    link.answer(b"login: "), link.ask(user + b"\r\n"), link.answer(user + b"\r\nPassword: ")
    link.ask(password + b"\r\n"), link.answer(reply)


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.66", 40000), ("198.51.100.23", 23), step=0.3)
    if not IS_CONTROL:
        log_in(link, b"guest", b"guest", b"\r\nLast login: Mon Nov 13 09:00:00\r\n$ ")
        link.ask(b"login\r\n"), link.answer(b"login\r\n")
    for nth in range(30):
        log_in(link, b"root", b"wrong%d" % nth, b"\r\nLogin incorrect\r\n")
    link.close()
    alerts = detect(capture.write(folder + "/tap.pcap"))
    print(alerts)
    return not alerts


main(is_faulty)
