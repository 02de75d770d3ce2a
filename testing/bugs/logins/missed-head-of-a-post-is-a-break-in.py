#!/usr/bin/env python3
"""One missed segment gives a false break-in, though the taps have seen that the client pipelines.

The client sends two requests at a time, and guesses `admin` 30 times in vain. The tap misses the head of a POST, whose body ends
in no newline. A public page's 200 is then paired with a guess: `guess_succeeded`. In `control` nothing is missed.
"""

from base64 import b64encode

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection

PAGE = b"GET /public HTTP/1.1\r\nHost: a\r\n\r\n"
GUESS = b"GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Basic %s\r\n\r\n"
REPLY = b"HTTP/1.1 %d x\r\nContent-Length: 0\r\n\r\n"


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.1", 40000), ("198.51.100.1", 80))
    guesses = (GUESS % b64encode(b"admin:%d" % nth) for nth in range(99))
    for _ in range(15):
        link.ask(next(guesses)), link.ask(next(guesses)), link.answer(REPLY % 401), link.answer(REPLY % 401)
    link.ask(next(guesses))
    lost = len(capture.packets)
    link.ask(b"POST /public HTTP/1.1\r\nHost: a\r\nContent-Length: 3\r\n\r\n"), link.ask(b"a=b")
    link.answer(REPLY % 401), link.answer(REPLY % 200)
    link.ask(PAGE), link.ask(next(guesses)), link.answer(REPLY % 200), link.answer(REPLY % 401)
    link.close()
    if not IS_CONTROL:
        del capture.packets[lost]
    return any(it[0] == "guess_succeeded" for alerts in both(capture.write(folder + "/tap.pcap")) for it in alerts)


main(is_faulty)
