#!/usr/bin/env python3
"""Ten subscribers each mistype a password once. Taps lie on both sides of a NAT that changes ports and sequence numbers, and the
server sends TCP timestamps and counting IPv4 IDs. The inner tap sees GTP-U, which fragments the server's full-sized 401.
Each refusal then counts twice, and `distributed_guessing` says that 20 clients were refused.

control: the tunnel's MTU is large enough."""

import base64
import struct

from lib.base import CONTROL, T, main
from lib.rules import ACK, PSH, SYN, Cap, Cluster, addr, csum, ether, ip, pseudo, udp
from lib.rules_scenes import COLLECTOR, MIRROR, SERVER, ingested

MORE_FRAGMENTS = 0x2000
REFUSAL = b"HTTP/1.1 401 No\r\nWWW-Authenticate: Basic\r\nContent-Length: 1382\r\n\r\n".ljust(1448, b".")


def packets(nth, client, port, shift):
    request = b"GET / HTTP/1.1\r\nAuthorization: Basic " + base64.b64encode(b"user%d:typo%d" % (nth, nth)) + b"\r\n\r\n"
    seq = {True: 1000 * nth + shift, False: 7777 * nth + 500 + 2 * shift}
    steps = [
        (True, SYN, b""),
        (False, SYN | ACK, b""),
        (True, ACK, b""),
        (True, PSH | ACK, request),
        (False, PSH | ACK, REFUSAL),
    ]
    for step, (is_up, flags, data) in enumerate(steps):
        a, b, *ports = (client, SERVER, port, 80) if is_up else (SERVER, client, 80, port)
        segment = struct.pack(">HHIIBBHHH", *ports, seq[is_up], step and seq[not is_up], 0x80, flags, 65535, 0, 0)
        segment += b"\1\1\x08\x0a" + struct.pack(">II", 1000 * nth + step + 1, 1000 * nth + step) + data
        segment = segment[:16] + struct.pack(">H", csum(pseudo(a, b, 6, len(segment)) + segment)) + segment[18:]
        yield nth + step / 50, is_up, ip(a, b, 6, segment, ident=500 * nth + 100 + step)
        seq[is_up] += len(data) + bool(flags & SYN)


def body():
    inside, outside = Cap(T + "/inside.pcap"), Cap(T + "/outside.pcap")
    for nth in range(1, 11):
        for t, is_up, packet in packets(nth, addr(f"198.18.{nth}.1"), 2000 + nth, 123456789):
            outside.frame(t + (0.001 if is_up else -0.001), ether(packet))
        for t, is_up, packet in packets(nth, addr(f"100.64.{nth}.1"), 40000 + nth, 0):
            ends = (MIRROR, COLLECTOR) if is_up else (COLLECTOR, MIRROR)
            datagram = udp(*ends, 2152, 2152, struct.pack(">BBHI", 0x30, 255, len(packet), nth) + packet)
            head, rest = (datagram, b"") if CONTROL else (datagram[:1480], datagram[1480:])
            inside.frame(t, ether(ip(*ends, 17, head, ident=nth, frag=MORE_FRAGMENTS if rest else 0)))
            if rest:
                inside.frame(t + 1e-5, ether(ip(*ends, 17, rest, ident=nth, frag=1480 // 8)))
    found = ingested(
        Cluster("--workers", 2, "--keepers", 1, memory="1GiB"), "-r", inside.close(), "-r", outside.close()
    )
    return found and f"10 typos raise {found}"


main(body)
