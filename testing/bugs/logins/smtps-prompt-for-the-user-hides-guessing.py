#!/usr/bin/env python3
"""30 refused SMTPS sessions of Python's smtplib at aiosmtpd 1.4.6 pass for long ones, and raise nothing.

After a bare `AUTH LOGIN`, the server's prompt for the user has 22 bytes, which is as long as a refusal. The session then has
five different replies. The lengths are those of a real capture under TLS 1.3. In the control, whose lengths are real too, the client sends
the user with the command.
"""

import struct

from lib.base import CONTROL as IS_CONTROL
from lib.field import detect, main
from lib.wire import Capture, Connection

OPENING, ENDING = ">517 <1416 >80 <510 <62 >47 <44 <41 <36 <36 <44 <32", "<40 >32 <68 >28 <31 <24"


def is_faulty(folder):
    capture = Capture()
    for nth in range(30):
        link = Connection(capture, nth, ("192.0.2.66", 40000 + nth), ("198.51.100.25", 465))
        for at, word in enumerate(f"{OPENING} {'>39' if IS_CONTROL else '>34 <44 >28'} {ENDING}".split()):
            size = int(word[1:]) - 5
            record = struct.pack("!BHH", 22 if at < 2 else 23, 0x303, size) + bytes([at + 1]) * size
            link.send(word[0] == "<", 0x18, record)
        link.close()
    alerts = detect(capture.write(folder + "/tap.pcap"))
    print(alerts)
    return not alerts


main(is_faulty)
