#!/usr/bin/env python3
"""A syslog receiver takes 15 messages of each connection, in 0.1 s each, and then closes in good order.
In the control it takes no time. It must get every alert."""

import contextlib
import re
import socket
import threading
import time

from lib.base import CONTROL, D, S, log, main, must, spawn, until
from lib.clients import ingest, pcap, saved, scans, up

got, connections = set(), []


def serve(c, nth):
    with c, c.makefile("rb") as stream, contextlib.suppress(OSError):
        for _ in range(15):
            length = b""
            while (byte := stream.read(1)) not in b" ":
                length += byte
            if not length:
                return
            got.update(re.findall(rb'log_offset":\["(\d+)"', stream.read(int(length))))
            time.sleep(0 if CONTROL else 0.1)
        c.shutdown(socket.SHUT_WR), stream.read()


def accept(server):
    while True:
        connections.append(c := server.accept()[0])
        threading.Thread(target=serve, args=(c, len(connections)), daemon=True).start()


def body():
    up()
    must(ingest("-r", pcap("a.pcap", scans(0, 20)), "--wait", quiet=True))
    count = len(saved())
    threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", 5140)),), daemon=True).start()
    spawn("f", S, "forward", "--dir", D, "--to", "syslog://127.0.0.1:5140")
    until(lambda: len(got) == count, 120, 0.2)
    print(log("f"))
    return (
        len(got) < count
        and f"after 120 s and {len(connections)} connections, the receiver has {len(got)} of {count} alerts"
    )


main(body)
