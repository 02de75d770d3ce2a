#!/usr/bin/env python3
"""One FTP command that the tap misses makes `guess_succeeded` say that a guesser got in as root.

A client has 12 passwords of root refused, and then logs in as anonymous. The tap misses that USER, and its PASS goes under the name
before. In the control the tap misses nothing.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.66", 45000), ("198.51.100.21", 21), 0.02)
    link.answer(b"220 Ready\r\n")
    for nth in range(12):
        link.ask(b"USER root\r\n"), link.answer(b"331 Password\r\n")
        link.ask(b"PASS wrong%d\r\n" % nth), link.answer(b"530 Login incorrect.\r\n")
    link.ask(b"USER anonymous\r\n")
    if not IS_CONTROL:
        capture.packets.pop()
    link.answer(b"331 Password\r\n"), link.ask(b"PASS guest@\r\n"), link.answer(b"230 Welcome\r\n")
    link.at += 8
    link.close()
    return any(it[0] == "guess_succeeded" for alerts in both(capture.write(folder + "/tap.pcap")) for it in alerts)


main(is_faulty)
