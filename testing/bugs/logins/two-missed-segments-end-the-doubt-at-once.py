#!/usr/bin/env python3
"""A tap that misses two segments in a row, a request and a reply, gives a false break-in at the next turn.

The client guesses `admin` 30 times in vain. Then it asks for a public page behind a guess, and keeps one request in flight. The tap
misses the page's request and that guess's refusal. The page's 200 is paired with the next guess. In `control` nothing is missed.
"""

from base64 import b64encode

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection

GUESS = b"GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Basic %s\r\n\r\n"
REPLY = b"HTTP/1.1 %d x\r\nContent-Length: 0\r\n\r\n"


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.1", 40000), ("198.51.100.1", 80))
    guesses = (GUESS % b64encode(b"admin:%d" % nth) for nth in range(99))
    for _ in range(30):
        link.ask(next(guesses)), link.answer(REPLY % 401)
    link.ask(next(guesses))
    lost = len(capture.packets)
    link.ask(b"GET /public HTTP/1.1\r\nHost: a\r\n\r\n"), link.answer(REPLY % 401)
    for status in 200, 401, 401:
        link.ask(next(guesses)), link.answer(REPLY % status)
    link.answer(REPLY % 401), link.close()
    if not IS_CONTROL:
        del capture.packets[lost : lost + 2]
    return any(it[0] == "guess_succeeded" for alerts in both(capture.write(folder + "/tap.pcap")) for it in alerts)


main(is_faulty)
