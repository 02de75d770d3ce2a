#!/usr/bin/env python3
"""A stranger guesses 29 times by HTTP Basic, in clear, and gets in. There is no alert at all. 0.7.0 blocked it, by `tcp_evasion`.

It calls port 8181 from its port 443, and has a long header of high bytes. With `cut` it calls port 443 from any port, a body looks
like a record of TLS, and a segment ends amid "Authorization". `detect --whole` names both. The control has another port."""

import base64
import sys

from lib.base import CONTROL, main
from lib.field_rig import OURS, R, addr, capture, named

GET = b"GET / HTTP/1.1\r\nHost: a.example\r\n"
OK = b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"
NO = b"HTTP/1.1 401 Unauthorized\r\nWWW-Authenticate: Basic realm=x\r\nContent-Length: 0\r\n\r\n"


def body():
    cap = capture()
    for n in range(30):
        login = b"Authorization: Basic %s\r\n" % base64.b64encode(b"root:pw%d" % n)
        noise = bytes(R.randrange(128, 255) for _ in range(1300))
        if "cut" in sys.argv:
            post = b"POST / HTTP/1.1\r\nHost: a.example\r\nContent-Length: 600\r\n\r\n"
            record = b"\x17\3\3\5\0" + noise[:595]
            sent, replies = [post, record + GET + login[:5], login[5:] + b"\r\n"], [OK]
            ports = 30000 + n, 8181 if CONTROL else 443
        else:
            sent, replies = [GET + b"X-A: a", noise + b"\r\n" + login + b"X-B: a", b"\r\n\r\n"], []
            ports = 444 if CONTROL else 443, 8181
        lines = [(True, it) for it in sent] + [(False, it) for it in [*replies, OK if n == 29 else NO]]
        cap.talk(n * 7, addr("203.0.113.7"), addr("100.64.0.9"), *ports, lines)
    return not named(cap.close(), *OURS) and "29 guesses and a break-in raise no alert"


main(body)
