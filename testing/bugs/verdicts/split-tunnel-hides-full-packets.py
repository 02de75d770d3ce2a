#!/usr/bin/env python3
"""A balancer sends a tunnel's first fragments past one tap, and the others past another. VXLAN fragments only the packets
that fill the inner MTU, so a guesser with a long cookie goes unnamed, and so do the names in long ClientHellos.

control: one tap."""

import base64

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, Cluster, detect, ether, ip, start, write
from lib.rules_scenes import CLIENT, COLLECTOR, MIRROR, ON_HELLO, SCANNER, SERVER, hello, ingested, named, vxlan

MORE_FRAGMENTS, FIRST_BYTES, SEGMENT_BYTES = 0x2000, 1480, 1460
tmp = start()
inner, first, second = Cap(None), Cap(tmp + "/a.pcap"), Cap(tmp + "/b.pcap")


def ask(t, client, ports, request, reply):
    parts = [(True, request), (False, reply)]
    lines = [(side, data[at : at + SEGMENT_BYTES]) for side, data in parts for at in range(0, len(data), SEGMENT_BYTES)]
    inner.talk(t, client, SERVER, *ports, lines)


def login(password):
    credentials = b"Authorization: Basic " + base64.b64encode(b"ann:" + password)
    return b"GET / HTTP/1.1\r\nHost: a\r\n" + credentials + b"\r\nCookie: " + b"a=b; " * 330 + b"\r\n\r\n"


PAGE = b"HTTP/1.1 200 OK\r\nContent-Length: 9000\r\n\r\n" + b"text " * 1800
REFUSAL = b"HTTP/1.1 401 No\r\nWWW-Authenticate: Basic\r\nContent-Length: 0\r\n\r\n"
for nth in range(40):
    ask(nth / 2, CLIENT, (41000 + nth, 80), login(b"right"), PAGE)
    ask(nth / 2 + 0.2, SCANNER, (42000 + nth, 80), login(b"guess%d" % nth), REFUSAL)
    ask(nth / 2 + 0.3, CLIENT, (43000 + nth, 443), hello(b"%d.example" % nth, 300).ljust(1900, b"\0"), b"")
for nth, (us, _, frame, _) in enumerate(inner.frames):
    t, datagram = us / 1e6, vxlan(frame[14:])
    head, rest = datagram[:FIRST_BYTES], datagram[FIRST_BYTES:]
    first.frame(t, ether(ip(MIRROR, COLLECTOR, 17, head, ident=nth, frag=MORE_FRAGMENTS if rest else 0)))
    if rest:
        (first if CONTROL else second).frame(
            t, ether(ip(MIRROR, COLLECTOR, 17, rest, ident=nth, frag=FIRST_BYTES // 8))
        )
rules, taps = write("r.seine", "use builtin\n" + ON_HELLO), ["-r", first.close(), "-r", second.close()]
alerts, saved = named(detect("--rules", rules, *taps)), ingested(Cluster("--rules", rules), *taps)
others = [alert for alert in alerts if alert[0] != "hello"]
print(len(alerts) - len(others), "hellos", others, "the cluster agrees:", saved == alerts)
verdict(saved != alerts or len(alerts) != 41 or others != [("password_guessing", "198.51.100.7")])
