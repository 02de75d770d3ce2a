#!/usr/bin/env python3
"""Junk that the server drops is read in place of 40 FTP guesses, and not even `tcp_overlap` is raised.

Before each PASS, the guesser sends a NOOP with the same sequence number and a TCP MD5 option, which a server without such a key
drops. The junk is cut in two. With `sum` it is one segment, whose bytes have the sum of the real ones. In the control
it is one segment with another sum.
"""

import struct
import sys

from lib.base import CONTROL as IS_CONTROL
from lib.field import detect, main
from lib.wire import Capture, Connection, ip

MD5_OPTION = b"\1\1\x13\x12" + bytes(16)


def signed(link, offset, data):
    (client, client_port), (server, server_port) = link.ends
    head = struct.pack(
        "!HHIIBBHHH", client_port, server_port, link.seq[0] + offset, link.seq[1], 0xA0, 0x18, 64000, 0, 0
    )
    link.capture.add(link.at + 0.001, ip(client, server, 6, head + MD5_OPTION + data))


def is_faulty(folder):
    capture = Capture()
    for nth in range(40):
        link = Connection(capture, nth, ("192.0.2.66", 40000 + nth), ("198.51.100.21", 21))
        link.answer(b"220 Ready\r\n"), link.ask(b"USER bob\r\n"), link.answer(b"331 Password\r\n")
        real, junk = b"PASS wrong%02d\r\n" % nth, b"NOOP wrong%02d\r\n" % nth
        if IS_CONTROL:
            signed(link, 0, junk)
        elif "sum" in sys.argv:
            signed(link, 0, real[2:4] + real[:2] + real[4:])
        else:
            signed(link, 0, junk[:6]), signed(link, 6, junk[6:])
        link.ask(real), link.answer(b"530 Login incorrect.\r\n"), link.close()
    alerts = detect(capture.write(folder + "/tap.pcap"))
    print(alerts)
    return not alerts


main(is_faulty)
