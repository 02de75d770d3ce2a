#!/usr/bin/env python3
"""A stranger guesses 25 times at a Telnet server on port 23231, and gets in. It answers no options, as `nc` and many bots do.

The tap shows every byte, and each handshake is whole. It is not blocked, and its victim is not `broken_into`. 0.7.0 blocked it.
The control's server is on port 23."""

from lib.base import CONTROL, main
from lib.field_rig import OURS, addr, blocked, recent_capture


def body():
    cap = recent_capture()
    for n in range(26):
        lines = [(False, b"\xff\xfd\x18\xff\xfd\x20"), (False, b"login: "), (True, b"root\r\n"), (False, b"Password: ")]
        lines += [(True, b"pw%d\r\n" % n), (False, b"Last login: today\r\n# " if n == 25 else b"Login incorrect\r\n")]
        cap.talk(n, addr("203.0.113.7"), addr("100.64.0.9"), 30000 + n, 23 if CONTROL else 23231, lines)
    cap.talk(60, addr("198.51.100.1"), addr("100.64.0.9"), 40000, 80, [])
    return "203.0.113.7" not in blocked(cap.close(), *OURS) and "the guesser is not on the block list"


main(body)
