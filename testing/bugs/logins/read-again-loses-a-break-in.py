#!/usr/bin/env python3
"""A client guesses 12 passwords by HTTP in one quick connection, and gets in. East shows every frame, 100 ms after west,
which lacks the SYN, the SYN-ACK and the first reply. The break-in is not reported.

control: west shows every frame too."""

from base64 import b64encode

from lib.base import CONTROL, T, main, must
from lib.clients import detect, ingest, saved, up
from lib.local import meta
from lib.wire import Capture, Connection, udp


def body():
    east, west = Capture(), Capture()
    link = Connection(west, 1, ("203.0.113.7", 40000), ("10.9.9.9", 80), 0.001)
    for n in range(13):
        link.ask(b"GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Basic %s\r\n\r\n" % b64encode(b"root:pw%d" % n))
        status = b"200 OK" if n == 12 else b"401 Unauthorized\r\nWWW-Authenticate: Basic realm=x"
        link.answer(b"HTTP/1.1 %s\r\nContent-Length: 2\r\n\r\nhi" % status)
    link.close()
    west.add(40, udp(("192.0.2.1", 5000), ("192.0.2.2", 6000), b"x"))
    east.packets = [(at + 0.1, packet) for at, packet in west.packets]
    west.packets = [it for n, it in enumerate(west.packets) if CONTROL or n not in (0, 1, 4)]
    flags = ["-r", east.write(T + "/east.pcap"), "-r", west.write(T + "/west.pcap")]
    up("--keepers", 1)
    must(ingest(*flags, "--wait", quiet=True))
    cluster, reference = ({meta(a, "rule") for a in alerts} for alerts in (saved(), detect(*flags)))
    return (
        "guess_succeeded" not in cluster & reference
        and f"no break-in: the cluster has {cluster}, and detect {reference}"
    )


main(body)
