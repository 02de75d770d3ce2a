#!/usr/bin/env python3
"""`password_guessing` names an exchange whose password is right, because its server answers with a redirect and not with 200.

It asks a redirect server for a route every 10 s, each time in a new TCP connection and with the credentials of its last call.
It is challenged, answers, and gets 302. In the control it gets 200.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection


def invite(link, call, sequence, nonce, status, more=""):
    head = (
        f"Via: SIP/2.0/TCP 192.0.2.71;branch=z9hG4bK{call}x{sequence}\r\nFrom: <sip:trunk@example.net>;tag=f{call}\r\n"
        f"To: <sip:5550{call:03}@example.net>\r\nCall-ID: {call}@192.0.2.71\r\nCSeq: {sequence} INVITE\r\nContent-Length: 0\r\n"
    )
    proof = f'Authorization: Digest username="trunk", realm="example.net", nonce="{nonce}", response="{call * 2 + sequence:032x}"\r\n'
    link.ask(f"INVITE sip:5550{call:03}@example.net SIP/2.0\r\n{head}{proof}\r\n".encode())
    link.answer(f"SIP/2.0 {status}\r\n{head}{more}\r\n".encode())


def is_faulty(folder):
    capture = Capture()
    for call in range(30):
        link = Connection(capture, call * 10, ("192.0.2.71", 40000 + call), ("198.51.100.60", 5060))
        demand = f'WWW-Authenticate: Digest realm="example.net", nonce="n{call + 1}"\r\n'
        invite(link, call, 1, f"n{call}", "401 Unauthorized", demand)
        invite(link, call, 2, f"n{call + 1}", "200 OK" if IS_CONTROL else "302 Moved Temporarily")
        link.close()
    return any(both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
