#!/usr/bin/env python3
"""A Redis guesser sends four batches of 70 AUTHs on one connection, awaits each batch's replies, and closes. One guess of the third
batch is right, but there is no `guess_succeeded`. Nothing is lost, and there is one tap. In `control` a batch has 50 guesses.
With `ping` the server has a default user, and the guesser sends PING and one batch of 20, and then stays for some reads. Its control has no PING."""

import sys

from lib.base import CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection

REFUSED = b"-WRONGPASS invalid username-password pair or user is disabled.\r\n"
GUESS = b"*3\r\n$4\r\nAUTH\r\n$5\r\nadmin\r\n$3\r\n%03d\r\n"
PINGS = "ping" in sys.argv
SIZE, BATCHES, RIGHT = (20, 1, 15) if PINGS else (50 if CONTROL else 70, 4, 170)


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.1", 40000), ("198.51.100.1", 6379))
    if PINGS and not CONTROL:
        link.ask(b"*1\r\n$4\r\nPING\r\n"), link.answer(b"+PONG\r\n")
    for first in range(0, SIZE * BATCHES, SIZE):
        batch = range(first, first + SIZE)
        link.ask(b"".join(GUESS % nth for nth in batch))
        link.answer(b"".join(b"+OK\r\n" if nth == RIGHT else REFUSED for nth in batch))
    if PINGS:
        link.ask(b"*2\r\n$3\r\nGET\r\n$1\r\nk\r\n"), link.answer(b"$-1\r\n")
    link.close()
    found = both(capture.write(folder + "/tap.pcap"))
    assert all(found), "the guessing must be named"
    return not all("guess_succeeded" in [it[0] for it in alerts] for alerts in found) and "the break-in is missed"


main(is_faulty)
