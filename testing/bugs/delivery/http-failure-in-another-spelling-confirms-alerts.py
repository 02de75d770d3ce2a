#!/usr/bin/env python3
"""A receiver stores nothing at first, and says so under a status of 200, as in `{"Success":false}`. The forwarder never sends those alerts again.

The control spells it `{"success":false}`.
"""

import http.server
import os
import threading

from lib.base import CONTROL, D, S, main, must, sh
from lib.clients import pcap, scans
from lib.local import cli, up

FAILURES = (
    [b'{"success":false}']
    if CONTROL
    else [b'{"Success":false}', b'{"Status":"Error"}', b'{"ok":0}', b'{"success":"false"}']
)
stored = {}


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        lines, nth = self.rfile.read(int(self.headers["content-length"])).splitlines(), int(self.path[1:])
        said = b"{}" if nth in stored else FAILURES[nth]
        stored[nth] = stored[nth] + lines if nth in stored else []
        self.send_response(200)
        self.send_header("content-length", str(len(said)))
        self.end_headers()
        self.wfile.write(said)

    def log_message(self, *_):
        pass


def body():
    threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 8088), Receiver).serve_forever, daemon=True).start()
    up()
    must(cli("ingest", "-r", pcap("a.pcap", scans(0, 5)), "--wait"))
    env = {k: v for k, v in os.environ.items() if "proxy" not in k.lower()}
    for nth in range(len(FAILURES)):
        must(sh(S, "forward", "--dir", D, "--once", "--to", f"http://127.0.0.1:8088/{nth}", env=env))
    lost = [it.decode() for nth, it in enumerate(FAILURES) if len(stored[nth]) < 5]
    return lost and f"the forwarder exits with 0, and alerts are missing after {lost}"


main(body)
