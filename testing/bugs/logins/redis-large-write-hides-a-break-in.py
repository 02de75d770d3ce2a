#!/usr/bin/env python3
"""A write of 5 kB before the right password hides a break-in to Redis. Nothing is lost, and the client takes turns.

A client that may write as the default user guesses `admin` 30 times, sets a key, and logs in. In `control` the value is short.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection


def command(*words):
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(it), it) for it in words)


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.1", 40000), ("198.51.100.1", 6379))
    for nth in range(30):
        link.ask(command(b"AUTH", b"admin", b"guess%d" % nth))
        link.answer(b"-WRONGPASS invalid username-password pair or user is disabled.\r\n")
    link.ask(command(b"SET", b"k", b"v" * (50 if IS_CONTROL else 5000))), link.answer(b"+OK\r\n")
    link.ask(command(b"AUTH", b"admin", b"right")), link.answer(b"+OK\r\n")
    link.close()
    found = both(capture.write(folder + "/tap.pcap"))
    return not all(any(it[0] == "guess_succeeded" for it in alerts) for alerts in found)


main(is_faulty)
