#!/usr/bin/env python3
"""A syslog receiver serves one connection at a time, drops any other, and closes 9 s after a connection's end.
The control's has no such limit. 20 more alerts come after the first connection's end. It must get them too."""

import re
import socket
import threading
import time

from lib.base import CONTROL, D, S, log, main, must, say, spawn, until
from lib.clients import ingest, pcap, saved, scans, up

got, connections = set(), []


busy, has_ended = threading.Semaphore(99 if CONTROL else 1), threading.Event()


def serve(c, nth):
    if busy.acquire(timeout=0.05):
        text = b""
        while more := c.recv(1 << 20):
            got.update(re.findall(rb'log_offset":\["(\d+)"', text := text + more))
        say(f"connection {nth} had {text.count(b'log_offset')} alerts")
        has_ended.set(), time.sleep(9), busy.release()
    c.close()


def accept(server):
    while True:
        connections.append(c := server.accept()[0])
        threading.Thread(target=serve, args=(c, len(connections)), daemon=True).start()


def body():
    up()
    must(ingest("-r", pcap("a.pcap", scans(0, 20, 10)), "--more", quiet=True))
    threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", 5140)),), daemon=True).start()
    spawn("f", S, "forward", "--dir", D, "--to", "syslog://127.0.0.1:5140")
    assert has_ended.wait(60)
    must(ingest("-r", pcap("a.pcap", scans(0, 40, 10)), "--wait", quiet=True))
    count = len(saved())
    until(lambda: len(got) == count, 120, 0.2)
    print(log("f"))
    return (
        len(got) < count
        and f"after 120 s and {len(connections)} connections, the receiver has {len(got)} of {count} alerts"
    )


main(body)
