#!/usr/bin/env python3
"""Two segments that the tap misses turn a refused POP3 password into a login, and so into `guess_succeeded`.

Every password is wrong. In the last connection the tap misses the first PASS and the reply to the second USER. With `smtp`, it
misses the first AUTH and the second's refusal, and another account then logs in. The control misses nothing.
"""

import base64
import sys

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import chatter
from lib.wire import Capture, Connection

IS_SMTP = "smtp" in sys.argv


def tries(user, password, is_right=False):
    if IS_SMTP:
        secret = base64.b64encode(f"\0{user}\0{password}".encode()).decode()
        return [f"AUTH PLAIN {secret}", "235 ok" if is_right else "535 no"]
    return [f"USER {user}", "+OK", f"PASS {password}", "-ERR No"]


def is_faulty(folder):
    capture = chatter(Capture(), 0, 40)
    for nth in range(6):
        link = Connection(capture, nth * 2, ("192.0.2.66", 40000 + nth), ("198.51.100.110", 25 if IS_SMTP else 110))
        lines = ["220 Ready ESMTP", "EHLO a", "250 ok"] if IS_SMTP else ["+OK Ready"]
        lines += tries("bob", f"a{nth}") + tries("bob", f"b{nth}")
        lines += tries("own", "right", True) if IS_SMTP and nth == 5 else tries("bob", f"c{nth}")
        for at, line in enumerate(lines):
            link.send(1 - at % 2, 0x18, line.encode() + b"\r\n")
            if nth == 5 and at in (3, 6) and not IS_CONTROL:
                capture.packets.pop()
        link.close()
    return any(it[0] == "guess_succeeded" for alerts in both(capture.write(folder + "/tap.pcap")) for it in alerts)


main(is_faulty)
