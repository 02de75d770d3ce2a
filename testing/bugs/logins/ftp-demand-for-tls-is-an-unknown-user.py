#!/usr/bin/env python3
"""An FTP server that demands TLS has judged no name, yet `user_enumeration` names a NAT address whose 30 users it turns away.

vsftpd answers each USER with "530 Non-anonymous sessions must use encryption." In the control the server says the same with
RFC 2228's code, 534.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import detect, main
from lib.wire import Capture, Connection


def is_faulty(folder):
    capture = Capture()
    for nth in range(30):
        link = Connection(capture, nth * 20, ("192.0.2.66", 40000 + nth), ("198.51.100.21", 21))
        link.answer(b"220 (vsFTPd 3.0.3)\r\n"), link.ask(b"USER person%d\r\n" % nth)
        link.answer(b"%d Non-anonymous sessions must use encryption.\r\n" % (534 if IS_CONTROL else 530)), link.close()
    alerts = detect(capture.write(folder + "/tap.pcap"))
    print(alerts)
    return alerts


main(is_faulty)
