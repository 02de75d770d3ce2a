#!/usr/bin/env python3
"""A guesser hides his FTP logins with a RST and a SYN of his own, which the server ignores.

The SYN's number lies behind his real data, so all of that waits as if behind a hole. He makes 30 guesses in the next 2 s, and
the server refuses each in the clear. In the control he sends the RST alone.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import detect, main
from lib.wire import Capture, Connection, tcp


def is_faulty(folder):
    capture = Capture()
    link = Connection(capture, 0, ("192.0.2.66", 40000), ("198.51.100.21", 21), step=0.015)
    link.answer(b"220 Ready\r\n")
    capture.add(link.at + 0.001, tcp(*link.ends, link.seq[0] + 10**9, 0, 0x04))
    if not IS_CONTROL:
        capture.add(link.at + 0.002, tcp(*link.ends, link.seq[0] - 1000, 0, 0x02))
    for nth in range(30):
        link.ask(b"USER bob\r\n"), link.answer(b"331 Password\r\n")
        link.ask(b"PASS wrong%d\r\n" % nth), link.answer(b"530 Login incorrect.\r\n")
    link.at += 10
    link.close()
    alerts = detect(capture.write(folder + "/tap.pcap"))
    print(alerts)
    return not alerts


main(is_faulty)
