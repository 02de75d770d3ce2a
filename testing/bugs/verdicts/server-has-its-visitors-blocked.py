#!/usr/bin/env python3
"""A subscriber's server answers with 25 refusals of logins that nobody has tried. Its visitors are put on the block list.

Each makes one connection, of which the tap shows every byte, and sends no credentials. Nothing is forged.
With `acks` there are no refusals, and the server acknowledges bytes that were never sent.
The control's server says other words, and acknowledges what it got.
"""

import sys

from lib.base import CONTROL, main, must, say
from lib.clients import T0, pcap
from lib.frames import frame
from lib.local import cli, up
from lib.user_rig import blocked

GET = b"GET /log.txt HTTP/1.1\r\nHost: a.example\r\n\r\n"


def visit(t, client, port, turns):
    """Each turn is (is_client, bytes, by how much its ACK is ahead)."""
    steps = [(True, 2, b"", 0), (False, 18, b"", 0), (True, 16, b"", 0)]
    for is_client, data, ahead in turns:
        steps += [(is_client, 24, data, ahead), (not is_client, 16, b"", 0)]
    steps += [(True, 17, b"", 0), (False, 17, b"", 0), (True, 16, b"", 0)]
    seq, out = {True: 1000, False: 5000}, []
    for i, (is_client, flags, data, ahead) in enumerate(steps):
        ends = (client, "100.64.0.9", 40000, port) if is_client else ("100.64.0.9", client, port, 40000)
        out.append((t + i / 1000, frame(*ends, flags, seq[is_client], seq[not is_client] + ahead if i else 0, data)))
        seq[is_client] += len(data) + (flags & 3 != 0)
    return out


def visits():
    ftp, smtp = (
        (b"214 Good day to you.\r\n",) * 2
        if CONTROL
        else (b"530 Login incorrect.\r\n", b"535 5.7.8 Authentication failed\r\n")
    )
    if "acks" in sys.argv:
        reply = b"HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n"
        return [(443, [(True, GET, 0), *[(False, reply, 0 if CONTROL else 30 * i) for i in range(1, 26)]])]
    mail = [(False, b"220 x ESMTP\r\n", 0), (True, b"EHLO mx.example\r\n", 0), (False, b"250 x\r\n", 0)]
    mail += [(True, b"MAIL FROM:<a@b.example>\r\n", 0), (False, smtp * 25, 0), (True, b"QUIT\r\n", 0)]
    return [(25, mail), (80, [(True, GET, 0), (False, b"220 FTP ready\r\n", 0), (False, ftp * 25, 0)])]


def body():
    up("--network", "subscribers=100.64.0.0/10")
    frames = [f for n, it in enumerate(visits()) for f in visit(T0 + n, f"203.0.{n}.7", *it)]
    must(cli("ingest", "-r", pcap("a.pcap", frames + visit(T0 + 50, "198.51.100.1", 80, [])), "--wait"))
    say(cli("alerts", "--table").stdout)
    return (listed := blocked()) and f"{listed} are on the block list, and tried no login"


main(body)
