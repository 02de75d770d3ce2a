#!/usr/bin/env python3
"""A stranger guesses 26 times at Telnet on port 23, and gets in. In each connection its first user is `USER root`, or with `http` a request line.

The tap shows every byte, and each handshake is whole. It is not blocked, and its break-in is unproved. 0.7.0 blocked it.
The control's first user is `admin`."""

import sys

from lib.base import CONTROL, main
from lib.field_rig import OURS, addr, blocked, recent_capture

FIRST = b"admin" if CONTROL else b"GET / HTTP/1.1" if "http" in sys.argv else b"USER root"


def login(user, password, verdict=b"Login incorrect\r\n"):
    typed = [(False, b"login: "), (True, user + b"\r\n"), (False, b"Password: "), (True, password + b"\r\n")]
    return [*typed, (False, verdict)]


def body():
    cap = recent_capture()
    for n in range(26):
        guess = login(b"root", b"pw%d" % n, *[b"Last login: today\r\n# "] * (n == 25))
        lines = [(False, b"\xff\xfd\x18\xff\xfd\x20"), *login(FIRST, b"x"), *guess]
        cap.talk(n, addr("203.0.113.7"), addr("100.64.0.9"), 30000 + n, 23, lines)
    cap.talk(60, addr("198.51.100.1"), addr("100.64.0.9"), 40000, 80, [])
    return "203.0.113.7" not in blocked(cap.close(), *OURS) and "the guesser is not on the block list"


main(body)
