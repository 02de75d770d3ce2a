#!/usr/bin/env python3
"""One segment that the tap misses makes `guess_succeeded` say that a wrong password got in.

A client has 13 passwords refused in one connection, each with a page of 2,000 bytes, and then fetches two public pages without
credentials. The tap misses the first segment of the last refusal but one. Later replies are then paired with earlier requests.
In the control the tap misses nothing.
"""

import base64

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.66", 45000), ("198.51.100.80", 80), 0.02)
    for nth in range(13):
        secret = base64.b64encode(b"admin:wrong%d" % nth)
        link.ask(b"GET /admin HTTP/1.1\r\nHost: a\r\nAuthorization: Basic " + secret + b"\r\n\r\n")
        link.answer(b"HTTP/1.1 401 Unauthorized\r\nContent-Length: 2000\r\n\r\n" + b"<html>" + b"x" * 1987 + b"</html>")
        if nth == 11 and not IS_CONTROL:
            del capture.packets[-2]
    for _ in range(2):
        link.ask(b"GET /favicon.ico HTTP/1.1\r\nHost: a\r\n\r\n")
        link.answer(b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nhi\n")
    link.at += 8
    link.close()
    return any(it[0] == "guess_succeeded" for alerts in both(capture.write(folder + "/tap.pcap")) for it in alerts)


main(is_faulty)
