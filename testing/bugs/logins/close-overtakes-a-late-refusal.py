#!/usr/bin/env python3
"""A refusal that reaches the tap 0.1 s late is lost if the client's FIN overtakes it, though a hole should wait for 1 s.

A client has 24 passwords refused, two in each connection. The first refusal of each is stamped 0.1 s late, as by a slower path to
the tap. No segment is lost, but half of the guesses are, and nobody is named. In the control all are on time.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection


def is_faulty(folder):
    capture = Capture()
    for nth in range(12):
        link = Connection(capture, nth, ("192.0.2.66", 45000 + nth), ("198.51.100.143", 143))
        link.answer(b"* OK IMAP4rev1 ready\r\n")
        for tag in b"a", b"b":
            link.ask(b"%s LOGIN bob wrong%d%s\r\n" % (tag, nth, tag))
            link.answer(tag + b" NO [AUTHENTICATIONFAILED] Authentication failed.\r\n")
            if tag == b"a" and not IS_CONTROL:
                at, refusal = capture.packets.pop()
                capture.add(at + 0.1, refusal)
        link.close()
    return not all(both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
