#!/usr/bin/env python3
"""The `+OK` of a write passes for the verdict of a refused Redis login. Nothing is lost, and there is one tap.

A client that may write as the default user guesses `admin` 30 times in vain. On a new connection it sends a SET and one more
wrong guess, before the SET's reply has come: `guess_succeeded`. In `control` it waits for that reply.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection

REFUSED = b"-WRONGPASS invalid username-password pair or user is disabled.\r\n"
GUESS = b"*3\r\n$4\r\nAUTH\r\n$5\r\nadmin\r\n$2\r\n%02d\r\n"
WRITE = b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\nv\r\n"


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.1", 40000), ("198.51.100.1", 6379))
    for nth in range(30):
        link.ask(GUESS % nth), link.answer(REFUSED)
    link.close()
    link = Connection(capture, 1, ("192.0.2.1", 40001), ("198.51.100.1", 6379))
    link.ask(WRITE)
    if IS_CONTROL:
        link.answer(b"+OK\r\n"), link.ask(GUESS % 30)
    else:
        link.ask(GUESS % 30), link.answer(b"+OK\r\n")
    link.answer(REFUSED), link.close()
    return any(it[0] == "guess_succeeded" for alerts in both(capture.write(folder + "/tap.pcap")) for it in alerts)


main(is_faulty)
