#!/usr/bin/env python3
"""A cluster misses a name or a login that `seine detect` finds, if one segment of a direction passes another tap than its start.

It is the second of two segments of an ordinary ClientHello. With `http` it is the second of a request on port 8181, and holds
the credentials. With `http-on-443` that request goes to port 443. With `junk` both taps show a copy of the ClientHello's
second segment. Their names differ, and the cluster reads the later one.

control: one tap sees it all."""

import sys

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import ACK, PSH, Cap, Cluster, detect, start, write
from lib.rules_scenes import CLIENT, ON_FAILURE, ON_HELLO, SERVER, hello, ingested, named

tmp, port = start(), 8181 if "http" in sys.argv else 443
data, reply = hello(b"bad.example.org", 1800), []
if {"http", "http-on-443"} & set(sys.argv):
    data = b"GET / HTTP/1.1\r\nCookie: " + b"a" * 1800 + b"\r\nAuthorization: Basic Ym9iOndyb25n\r\n\r\n"
    reply = [(False, b"HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n")]
first, second = Cap(tmp + "/a.pcap"), Cap(tmp + "/b.pcap")
other = first if CONTROL else second
first.talk(0, CLIENT, SERVER, 40000, port, [(True, data[:1400]), (True, data[1400:]), *reply])
if "junk" in sys.argv:
    other.tcp(0.0035, CLIENT, SERVER, 40000, port, PSH | ACK, 101 + 1400, 501, data[1400:].replace(b"bad", b"odd"))
else:
    other.frames.append(first.frames.pop(4))
rules, taps = ["--rules", write("site.seine", ON_FAILURE + ON_HELLO)], ["-r", first.close(), "-r", second.close()]
got, expected = ingested(Cluster(*rules), *taps), named(detect(*rules, *taps))
assert expected
print(f"the reference raises {expected}, and the cluster {got}")
verdict(got != expected)
