#!/usr/bin/env python3
"""A syslog receiver closes each connection 0.5 s after its end, or with `never` not at all. While it starts, its
first three connections are reset, as by a proxy in front of it. The control's are not. It must get every alert."""

import re
import socket
import struct
import sys
import threading
import time

from lib.base import CONTROL, D, S, log, main, must, say, spawn, until
from lib.clients import ingest, pcap, saved, scans, up

got, connections = set(), []


def serve(c, nth):
    text = c.recv(1 << 20)
    if nth <= 3 and not CONTROL:
        c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        return c.close()
    while True:
        got.update(offsets := re.findall(rb'log_offset":\["(\d+)"', text))
        if not (more := c.recv(1 << 20)):
            break
        text += more
    say(f"connection {nth} had {len(set(offsets))} alerts")
    if "never" not in sys.argv:
        time.sleep(0.5), c.close()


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
