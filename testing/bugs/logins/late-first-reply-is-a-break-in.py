#!/usr/bin/env python3
"""`guess_succeeded` says that a wrong password got in, when a connection's first reply reaches the tap 0.3 s late.

A client has 12 passwords refused. It then sends a 13th, gets 401, and fetches a public page on the same connection, to port 9090, without
credentials. That 401 is stamped 0.3 s late, as by a slower path to the tap, and the page's 200 is taken for its verdict. No segment
is lost, and the connection stays open for 8 s. In the control the 401 is on time.
"""

import base64

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import basic_guesses
from lib.wire import Connection

CLIENT, SERVER = "192.0.2.66", "198.51.100.80"


def is_faulty(folder):
    capture = basic_guesses(12, CLIENT, SERVER, lambda nth: [("/admin", "401 Unauthorized", "Server: a")])
    link = Connection(capture, 10, (CLIENT, 45000), (SERVER, 9090))
    link.ask(
        b"GET /admin HTTP/1.1\r\nHost: a\r\nAuthorization: Basic " + base64.b64encode(b"admin:wrong") + b"\r\n\r\n"
    )
    link.answer(b"HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n")
    at, refusal = capture.packets.pop()
    capture.add(at + (0 if IS_CONTROL else 0.3), refusal)
    link.ask(b"GET /favicon.ico HTTP/1.1\r\nHost: a\r\n\r\n")
    link.answer(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi")
    link.at += 8
    link.close()
    return any(it[0] == "guess_succeeded" for alerts in both(capture.write(folder + "/tap.pcap")) for it in alerts)


main(is_faulty)
