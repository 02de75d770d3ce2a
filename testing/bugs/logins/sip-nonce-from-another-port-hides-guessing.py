#!/usr/bin/env python3
"""A SIP guesser who fetches each nonce on one port and answers it from another is not named after 60 refusals.

Each answer comes 50 ms after its challenge, from the same address, and is challenged again. Nobody ever gets in, as a phone
that registers again would. In the control each answer comes from the port that fetched its nonce.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import detect, main
from lib.wire import Capture, udp


def challenge(capture, at, port, call, sequence, proof=""):
    ends = ("192.0.2.66", port), ("198.51.100.60", 5060)
    head = (
        f"Via: SIP/2.0/UDP 192.0.2.66:{port};branch=z9hG4bK{call}x{sequence}\r\nFrom: <sip:100@example.net>;tag=f{call}\r\n"
        f"To: <sip:100@example.net>\r\nCall-ID: {call}@192.0.2.66\r\nCSeq: {sequence} REGISTER\r\nContent-Length: 0\r\n"
    )
    demand = f'WWW-Authenticate: Digest realm="example.net", nonce="n{call}x{sequence}"\r\n'
    capture.add(at, udp(*ends, f"REGISTER sip:example.net SIP/2.0\r\n{head}{proof}\r\n".encode()))
    capture.add(at + 0.01, udp(*ends[::-1], f"SIP/2.0 401 Unauthorized\r\n{head}{demand}\r\n".encode()))


def is_faulty(folder):
    capture = Capture()
    for call in range(60):
        proof = (
            f'Authorization: Digest username="100", realm="example.net", nonce="n{call}x1", response="{call:032x}"\r\n'
        )
        challenge(capture, call, 20000 + call, call, 1)
        challenge(capture, call + 0.06, (20000 if IS_CONTROL else 30000) + call, call, 2, proof)
    alerts = detect(capture.write(folder + "/tap.pcap"))
    print(alerts)
    return not alerts


main(is_faulty)
