#!/usr/bin/env python3
"""A tap misses an HTTP request on port 7777, so the reply is held for 1 s. Meanwhile `rules apply` adds a pattern for that port. `detect --receipt` finds it in the
held reply, and the cluster does not. With `nosyn` the handshake is missed too, with `bad` the checksums are wrong. With `control` the request is there."""

import sys

from lib.base import CONTROL, T, main
from lib.rules import Cap, Cluster, addr, detect, write
from lib.rules_scenes import across_changes, named

RULE = "rule failed { on login_failed { alert client, user } }\n"
PATTERN = 'rule found { on stream r"lorem" port 7777 { alert client, server } }\n'
REQUEST = b"GET / HTTP/1.1\r\nHost: a.example\r\nAuthorization: Basic Ym9iOnB3\r\n\r\n"
REPLY = b"HTTP/1.1 401 No\r\nContent-Length: 3000\r\n\r\n" + b"lorem ipsum\n" * 250


def body():
    before, after, whole = (Cap(f"{T}/{name}.pcap") for name in ("before", "after", "tap"))
    for n in range(10):
        talk = Cap("")
        lines = [(True, REQUEST), *((False, REPLY[at : at + 1400]) for at in range(0, len(REPLY), 1400))]
        talk.talk(1.05 + n / 10, addr(f"198.51.100.{n + 1}"), addr("10.0.0.9"), 40000, 7777, lines)
        for nth, (us, _, frame, _) in enumerate(talk.frames):
            if CONTROL or nth > 3 or nth < 3 and "nosyn" not in sys.argv:
                before.frame(us / 1e6, frame[:50] + b"\x12\x34" + frame[52:] if "bad" in sys.argv else frame)
    for t in range(200):
        (before if t < 20 else after).udp(t / 10, addr("10.9.9.9"), addr("10.9.9.8"), 1, 2)
    whole.frames = before.frames + after.frames
    cluster = Cluster("--rules", write("old.seine", RULE))
    found, receipt = across_changes(cluster, [before, after], [["--rules", write("new.seine", RULE + PATTERN)]])
    right = named(detect("-r", "tap=" + whole.close(), "--receipt", receipt))
    return found != right and f"the cluster has {len(found)} alerts, and detect {len(right)}"


main(body)
