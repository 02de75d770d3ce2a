#!/usr/bin/env python3
"""One SYN that the server ignores, just before the real one, hides all of a connection's FTP guesses. Client and server are real.

That SYN has a wrong checksum and a higher number. The first SYN fixes where the stream starts, so the real bytes all pass for old ones.
In `control` it is not sent.
"""

import socket
import struct
import threading
import time

from lib.base import CONTROL, T, log, main, spawn, until
from lib.clients import detect, ingest, saved, up
from lib.local import meta

CLIENT, SERVER = ("127.0.0.2", 40000), ("127.0.0.3", 21)
TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ = 19, 20, 21


def serve(listener):
    peer = listener.accept()[0]
    peer.sendall(b"220 FTP ready\r\n")
    for line in peer.makefile("rb"):
        peer.sendall(b"331 Password\r\n" if line.startswith(b"USER") else b"530 Login incorrect\r\n")
    peer.close()


def send_junk_syn():
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) as raw:
        raw.bind((CLIENT[0], 0))
        raw.sendto(struct.pack(">HHIIBBHHH", CLIENT[1], SERVER[1], 900_000_000, 0, 0x50, 2, 9999, 1, 0), (SERVER[0], 0))


def body():
    path = T + "/a.pcap"
    dump = spawn("dump", "tcpdump", "-i", "lo", "--immediate-mode", "-s", 200, "-U", "-Z", "root", "-w", path, "tcp")
    assert until(lambda: "listening" in log("dump"), 10, 0.05)
    threading.Thread(target=serve, args=[socket.create_server(SERVER)], daemon=True).start()
    client = socket.socket()
    client.bind(CLIENT)
    # This only fixes its first number, so that each run is the same.
    client.setsockopt(6, TCP_REPAIR, 1)
    client.setsockopt(6, TCP_REPAIR_QUEUE, 2)
    client.setsockopt(6, TCP_QUEUE_SEQ, 1_000_000)
    client.setsockopt(6, TCP_REPAIR, -1)
    if not CONTROL:
        send_junk_syn()
    client.connect(SERVER)
    assert client.recv(99).startswith(b"220")
    for n in range(30):
        for command, code in (b"USER root\r\n", b"331"), (b"PASS guess%d\r\n" % n, b"530"):
            client.sendall(command)
            assert client.recv(99).startswith(code)
    client.close()
    time.sleep(6)
    socket.socket().connect_ex((SERVER[0], 9))
    time.sleep(0.5)
    dump.terminate()
    dump.wait()
    assert "\n0 packets dropped by kernel" in log("dump")
    up()
    assert ingest("-r", path, "--wait").returncode == 0
    named = [[meta(a, "rule") for a in alerts] for alerts in (detect("-r", path), saved())]
    print(named)
    return not all(named) and "30 refused guesses name nobody"


main(body)
