#!/usr/bin/env python3
"""A subscriber's web page loads 30 small files from its port 2323. Its visitor, a plain browser, is put on the block list.

Each file says "Login incorrect" and "Password:", so the next GET passes for a password of Telnet. All is valid HTTP, and nothing is forged.
The control's files have other words."""

from lib.base import CONTROL, main
from lib.field_rig import OURS, addr, blocked, recent_capture


def body():
    cap, lines = recent_capture(), []
    text = b"Good day to you." if CONTROL else b"Login incorrect\r\nPassword: "
    for n in range(30):
        lines += [(True, b"GET /%d.txt HTTP/1.1\r\nHost: a.example:2323\r\nAccept: */*\r\n\r\n" % n)]
        lines += [(False, b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(text), text))]
    cap.talk(0, addr("203.0.113.7"), addr("100.64.0.9"), 40000, 2323, lines)
    cap.talk(20, addr("198.51.100.1"), addr("100.64.0.9"), 40000, 80, [])
    return (listed := blocked(cap.close(), *OURS)) and f"{listed} is on the block list, and tried no login"


main(body)
