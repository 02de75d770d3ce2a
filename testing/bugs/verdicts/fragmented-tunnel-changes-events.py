#!/usr/bin/env python3
"""One tap has all fragments of a tunnel, in order or reversed. Each first fragment is read at once and the whole packet after it, and
yet rules must get each event as often as without the fragments, in `detect` and in a cluster.

control: the tunnel does not fragment."""

import base64
from collections import Counter

from lib.base import CONTROL
from lib.base import verdict_of as verdict
from lib.rules import Cap, Cluster, addr, detect, ether, ip, start, udp, write
from lib.rules_scenes import COLLECTOR, MIRROR, SERVER, hello, ingested, named, vxlan

MORE_FRAGMENTS = 0x2000
EVENTS = {
    "packets": "packet",
    "flows": "flow_started",
    "refusals": "login_failed",
    "hellos": "tls_hello",
    "queries": "dns_query",
    "heads": 'datagram "head" port 7000',
    "tails": 'datagram "tail" port 7000',
}
RULES = "".join(
    f"rule {name} {{ param window = 1d table seen[addr]: counter within 1d\n"
    f"on {event} {{ seen[client].add() alert client, seen[client].count }} }}\n"
    for name, event in EVENTS.items()
)
REFUSAL = b"HTTP/1.1 401 No\r\nWWW-Authenticate: Basic\r\nContent-Length: 0\r\n\r\n"
QUERY = b"\0\1\1\0\0\1\0\0\0\0\0\1\1a\7example\0\0\1\0\1\0\0\x29\x10\0\0\0\0\0\5\x18\0\x0c\5\x14"
tmp = start()
inner = Cap(None)
for nth in range(12):
    client, cookie = addr(f"198.51.100.{nth + 1}"), b"Cookie: " + b"a=b; " * 250 + b"\r\n"
    login = b"Authorization: Basic " + base64.b64encode(b"ann:guess%d" % nth) + b"\r\n"
    request = b"GET / HTTP/1.1\r\n" + (cookie + login if nth % 2 else login + cookie) + b"\r\n"
    inner.talk(nth, client, SERVER, 41000, 80, [(True, request), (False, REFUSAL)])
    inner.talk(nth + 0.2, client, SERVER, 42000, 443, [(True, hello(b"a.example", 1300))])
    for at, port, payload in ((0.4, 7000, b"head" + b"." * 1300 + b"tail"), (0.6, 53, QUERY + bytes(1300))):
        inner.frame(nth + at, ether(ip(client, SERVER, 17, udp(client, SERVER, 43000, port, payload), ident=nth)))


def tunnelled(name, fragment_bytes, order=1):
    tap = Cap(f"{tmp}/{name}.pcap")
    for nth, (us, _, frame, _) in enumerate(inner.frames):
        datagram = vxlan(frame[14:])
        for at in range(0, len(datagram), fragment_bytes)[::order]:
            place = at // 8 | MORE_FRAGMENTS * (at + fragment_bytes < len(datagram))
            piece = datagram[at : at + fragment_bytes]
            tap.frame(us / 1e6, ether(ip(MIRROR, COLLECTOR, 17, piece, ident=nth, frag=place)))
    return "-r", tap.close()


rules, is_wrong = write("r.seine", RULES), False
wanted = named(detect("--rules", rules, *tunnelled("whole", 8_000)))
assert {rule for rule, _ in wanted} == set(EVENTS), wanted
for size, order in ((1_200, 1), (1_200, -1), (552, 1), (552, -1)):
    tap = tunnelled(f"{size}{order}", 8_000 if CONTROL else size, order)
    got = named(detect("--rules", rules, *tap))
    print(size, order, "differ:", Counter(rule for rule, _ in set(got) ^ set(wanted)))
    is_wrong |= got != wanted
verdict(is_wrong or ingested(Cluster("--rules", rules), *tunnelled("again", 1_200)) != wanted)
