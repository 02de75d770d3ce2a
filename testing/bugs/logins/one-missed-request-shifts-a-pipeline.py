#!/usr/bin/env python3
"""One missed segment gives a false break-in again: eight turns end the doubt for a client that keeps two requests in flight.

The tap misses the first of a client's requests. It guesses `admin` 30 times in vain, with one request always in flight, and amid those fetches a public
page with no credentials (200). The page's reply is paired with the next guess: `guess_succeeded`. In `control` nothing is missed.
"""

from base64 import b64encode

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.1", 40000), ("198.51.100.1", 80))
    page = b"GET /public HTTP/1.1\r\nHost: a\r\n\r\n", 200
    guess = b"GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Basic %s\r\n\r\n"
    turns = [(guess % b64encode(b"admin:%d" % n), 401) for n in range(32)]
    turns.insert(30, page)
    reply = b"HTTP/1.1 %d x\r\nContent-Length: 0\r\n\r\n"
    link.ask(page[0]), link.answer(reply % 200)
    lost = len(capture.packets)
    link.ask(turns[0][0])
    for (_, status), (request, _) in zip(turns, turns[1:] + [(b"", 0)], strict=False):
        link.ask(request), link.answer(reply % status)
    link.close()
    if not IS_CONTROL:
        del capture.packets[lost]
    return any(it[0] == "guess_succeeded" for alerts in both(capture.write(folder + "/tap.pcap")) for it in alerts)


main(is_faulty)
