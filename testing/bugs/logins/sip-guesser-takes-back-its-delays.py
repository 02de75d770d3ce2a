#!/usr/bin/env python3
"""A SIP guesser who answers each nonce from another port is not named after 200 refusals, if it follows each with a request that
the server never judges.

That request quotes the new nonce and has `Max-Forwards: 0`, so it gets 483. The control leaves it out.
With `burst` there is no such request, and the 200 guesses come within 1.6 s, or in the control within 4 s.
With `silent` that request gets no response. With `end` the guesses come within 0.8 s, and only the control's capture goes on after them.
"""

import sys

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import chatter
from lib.wire import Capture, udp


def register(capture, at, port, call, sequence, nonce=None, status="401 Unauthorized"):
    ends = ("192.0.2.66", port), ("198.51.100.60", 5060)
    head = (
        f"Via: SIP/2.0/UDP 192.0.2.66:{port};branch=z9hG4bK{call}x{sequence}\r\nFrom: <sip:100@example.net>;tag=f{call}\r\n"
        f"To: <sip:100@example.net>\r\nCall-ID: {call}@192.0.2.66\r\nCSeq: {sequence} REGISTER\r\nContent-Length: 0\r\n"
    )
    response, is_challenge = f"{capture.random.getrandbits(128):032x}", status.startswith("401")
    proof = f'Authorization: Digest username="100", realm="example.net", nonce="{nonce}", response="{response}"\r\n'
    proof = proof * bool(nonce) + f"Max-Forwards: {70 * is_challenge}\r\n"
    demand = f'WWW-Authenticate: Digest realm="example.net", nonce="n{call}x{sequence}"\r\n' * is_challenge
    capture.add(at, udp(*ends, f"REGISTER sip:example.net SIP/2.0\r\n{head}{proof}\r\n".encode()))
    if is_challenge or "silent" not in sys.argv:
        capture.add(at + 0.01, udp(*ends[::-1], f"SIP/2.0 {status}\r\n{head}{demand}\r\n".encode()))


def is_faulty(folder):
    is_last = "end" in sys.argv
    capture = chatter(Capture(), 0, 0 if is_last and not IS_CONTROL else 120)
    is_burst = is_last or "burst" in sys.argv
    for call in range(200):
        at = call * (0.004 if is_last else (0.02 if IS_CONTROL else 0.008) if is_burst else 0.5)
        register(capture, at, 20000 + call, call, 1)
        register(capture, at + 0.02, 30000 + call, call, 2, f"n{call}x1")
        if not is_burst and not IS_CONTROL:
            register(capture, at + 0.04, 30000 + call, call, 3, f"n{call}x2", "483 Too Many Hops")
    return not all(both(capture.write(folder + "/tap.pcap")))


main(is_faulty)
