#!/usr/bin/env python3
"""A guesser who sends 2,100 FTP logins before the first reply gets in with the last, and `guess_succeeded` is not raised.

A flow remembers only so many logins that await a reply, and the later ones get no verdict. The control sends 100.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import detect, main
from lib.wire import Capture, Connection


def is_faulty(folder):
    capture, wrong = Capture(), 99 if IS_CONTROL else 2099
    link = Connection(capture, 0, ("192.0.2.66", 40000), ("198.51.100.21", 21))
    link.answer(b"220 Ready\r\n")
    link.ask(b"".join(b"USER bob\r\nPASS try%d\r\n" % nth for nth in range(wrong + 1)))
    link.answer(b"331 Password\r\n530 Login incorrect.\r\n" * wrong + b"331 Password\r\n230 Welcome\r\n")
    link.close()
    rules = {rule for rule, *_ in detect(capture.write(folder + "/tap.pcap"))}
    print(sorted(rules))
    assert "password_guessing" in rules
    return "guess_succeeded" not in rules


main(is_faulty)
