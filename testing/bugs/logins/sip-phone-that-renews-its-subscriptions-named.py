#!/usr/bin/env python3
"""`password_guessing` names a phone whose password is right, and whose every request gets in 40 ms later.

It watches 24 lines, and renews the subscriptions together every 10 minutes. Each opens with the credentials of its last one,
is challenged, answers, and gets 200. In the control it watches 12.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.wire import Capture, udp

ENDS = ("192.0.2.70", 5060), ("198.51.100.60", 5060)


def subscribe(capture, at, line, sequence, nonce, challenge):
    head = (
        f"Via: SIP/2.0/UDP 192.0.2.70:5060;branch=z9hG4bK{line}x{sequence}\r\nFrom: <sip:100@example.net>;tag=f{line}\r\n"
        f"To: <sip:{200 + line}@example.net>\r\nCall-ID: {line}@192.0.2.70\r\nCSeq: {sequence} SUBSCRIBE\r\nContent-Length: 0\r\n"
    )
    response = f"{capture.random.getrandbits(128):032x}"
    proof = (
        f'Authorization: Digest username="100", realm="example.net", nonce="{nonce}", response="{response}"\r\n'
        * bool(nonce)
    )
    capture.add(
        at, udp(*ENDS, f"SUBSCRIBE sip:{200 + line}@example.net SIP/2.0\r\n{head}Event: dialog\r\n{proof}\r\n".encode())
    )
    demand = f'WWW-Authenticate: Digest realm="example.net", nonce="{challenge}"\r\n'
    reply = f"SIP/2.0 401 Unauthorized\r\n{head}{demand}\r\n" if challenge else f"SIP/2.0 200 OK\r\n{head}\r\n"
    capture.add(at + 0.03, udp(*ENDS[::-1], reply.encode()))


def is_faulty(folder):
    capture = Capture()
    for round in range(3):
        for line in range(12 if IS_CONTROL else 24):
            at, nonce = round * 600 + line * 0.001, f"n{line}r{round}"
            subscribe(capture, at, line, 2 * round + 1, f"n{line}r{round - 1}" * bool(round), nonce)
            subscribe(capture, at + 0.04, line, 2 * round + 2, nonce, "")
    return any(both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
