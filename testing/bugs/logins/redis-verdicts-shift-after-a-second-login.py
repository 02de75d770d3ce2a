#!/usr/bin/env python3
"""After a second good AUTH in one Redis connection, verdicts go to the user before. Nothing is lost, and there is one tap.

ann and bob log in, eve is refused, and cat logs in. Seine says that bob was refused and eve let in. `control` leaves out bob.
"""

import os

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.1", 40000), ("198.51.100.1", 6379))
    for user in [b"ann", b"eve", b"cat"] if IS_CONTROL else [b"ann", b"bob", b"eve", b"cat"]:
        link.ask(b"*3\r\n$4\r\nAUTH\r\n$3\r\n%s\r\n$4\r\np%s\r\n" % (user, user))
        link.answer(
            b"-WRONGPASS invalid username-password pair or user is disabled.\r\n" if user == b"eve" else b"+OK\r\n"
        )
    link.close()
    found = both(
        capture.write(folder + "/tap.pcap"), "--rules", os.path.dirname(os.path.abspath(__file__)) + "/lib/events.seine"
    )
    return any(
        rule == "succeeded" and "eve" in who or rule == "failed" and "bob" in who for it in found for rule, _, who in it
    )


main(is_faulty)
