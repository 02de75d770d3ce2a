#!/usr/bin/env python3
"""No password counts at an FTP server whose "530 Login incorrect." goes on with a word such as "secure" or "maximum".

A client has 60 passwords refused. In the control the refusal ends after its first sentence.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection


def is_faulty(folder):
    capture, more = Capture(), b"" if IS_CONTROL else b" A maximum of 3 attempts is allowed."
    for nth in range(60):
        link = Connection(capture, nth, ("192.0.2.66", 45000 + nth), ("198.51.100.21", 21))
        link.answer(b"220 Ready\r\n"), link.ask(b"USER bob\r\n"), link.answer(b"331 Password\r\n")
        link.ask(b"PASS wrong%d\r\n" % nth), link.answer(b"530 Login incorrect." + more + b"\r\n"), link.close()
    return not all(both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
