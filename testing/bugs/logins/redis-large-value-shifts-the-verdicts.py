#!/usr/bin/env python3
"""After a Redis value of 5 kB, verdicts go to the wrong users. Nothing is lost, and there is one tap.

The client keeps one request in flight. It reads and writes between logins. Three users are refused and `cat` logs in,
but Seine says that `cat` was refused and `eve` let in. In `control` the value is short.
"""

import os

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection

REFUSED = b"-WRONGPASS invalid username-password pair or user is disabled.\r\n"
AUTH = b"*3\r\n$4\r\nAUTH\r\n$3\r\n%s\r\n$1\r\nx\r\n"


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.1", 40000), ("198.51.100.1", 6379))
    link.ask(AUTH % b"ann"), link.ask(b"*2\r\n$3\r\nGET\r\n$1\r\nk\r\n"), link.answer(REFUSED)
    value = b"v" * (50 if IS_CONTROL else 5000)
    link.ask(AUTH % b"bob"), link.answer(b"$%d\r\n%s\r\n" % (len(value), value))
    link.ask(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\nv\r\n"), link.answer(REFUSED)
    link.ask(AUTH % b"eve"), link.answer(b"+OK\r\n")
    link.ask(AUTH % b"cat"), link.answer(REFUSED), link.answer(b"+OK\r\n")
    link.close()
    rules = os.path.dirname(os.path.abspath(__file__)) + "/lib/events.seine"
    found = both(capture.write(folder + "/tap.pcap"), "--rules", rules)
    return any(rule == "succeeded" and "eve" in who for it in found for rule, _, who in it)


main(is_faulty)
