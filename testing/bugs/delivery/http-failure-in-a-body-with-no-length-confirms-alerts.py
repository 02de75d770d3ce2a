#!/usr/bin/env python3
"""A receiver that states no length, as Python's own does by default, answers its first POST with 200 and {"errors":true}.
The body comes 11 s after the head, or with `cut` a reset breaks it off, or with `bom` it begins with a BOM. The control's is plain."""

import http.server
import os
import socket
import struct
import sys
import threading
import time

from lib.base import CONTROL, D, S, main, must, sh
from lib.clients import ingest, offset, parse, pcap, saved, scans, up

posts, got = [], set()


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        posts.append(self.rfile.read(int(self.headers["content-length"])).decode())
        fails = len(posts) == 1
        way = None if CONTROL or not fails else (sys.argv[1:] + ["slow"])[0]
        fails or got.update(map(offset, parse(posts[-1])))
        body = b"\xef\xbb\xbf" * (way == "bom") + (b'{"errors":true,"why":"queue full"}' if fails else b"{}")
        self.send_response(200), self.end_headers()
        time.sleep(11 * (way == "slow"))
        self.wfile.write(body[:20] if way == "cut" else body)
        if way == "cut":
            time.sleep(0.3)
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            os.close(self.connection.detach())


def body():
    up()
    must(ingest("-r", pcap("a.pcap", scans(0, 20)), "--wait", quiet=True))
    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", 8099), Receiver).serve_forever, daemon=True
    ).start()
    r = must(sh(S, "forward", "--dir", D, "--to", "http://127.0.0.1:8099/", "--once", env={}))
    print(r.stderr)
    return len(got) < len(saved()) and f"exit 0, and the receiver has stored {len(got)} of {len(saved())} alerts"


main(body)
