#!/usr/bin/env python3
"""After one gap that is not exactly one request, an HTTP connection never again reports a success, but every refusal (D2, D15).

A proxy keeps one connection for 100 people, of whom each fourth mends one typo. Minutes before, the tap missed one segment of a
chunked upload (or, with `burst`, three frames in a row). The proxy is named for guessing and spraying. With `guesser`, the
break-in after 30 guesses is missed instead. In `control` nothing is missed.
"""

import sys
from base64 import b64encode

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.1", 40000), ("198.51.100.1", 80))

    def login(user, password, status):
        link.ask(
            b"GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Basic %s\r\n\r\n" % b64encode(f"{user}:{password}".encode())
        )
        link.answer(b"HTTP/1.1 %d x\r\nContent-Length: 0\r\n\r\n" % status)

    login("ann", "right", 200)
    at = len(capture.packets)
    if "burst" in sys.argv:
        login("ann", "right", 200), login("ann", "right", 200)
        lost = slice(at + 1, at + 4)
    else:
        chunks = (b"100\r\n" + b"x" * 256 + b"\r\n") * 30
        link.ask(b"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks + b"0\r\n\r\n")
        link.answer(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
        lost = slice(at + 2, at + 3)
    if not IS_CONTROL:
        del capture.packets[lost]
    for nth in range(30 if "guesser" in sys.argv else 100):
        link.at += 2
        if "guesser" in sys.argv:
            login("admin", nth, 401)
            continue
        if nth % 4 == 0:
            login(f"user{nth}", f"typo{nth}", 401)
        login(f"user{nth}", f"right{nth}", 200)
    if "guesser" in sys.argv:
        login("admin", "right", 200)
    link.close()
    found = both(capture.write(folder + "/tap.pcap"))
    if "guesser" in sys.argv:
        return not all(any(it[0] == "guess_succeeded" for it in alerts) for alerts in found)
    return any(found)


main(is_faulty)
