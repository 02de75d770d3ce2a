#!/usr/bin/env python3
"""A stranger guesses at port 4200 of a subscriber who has the block 4096-4607. A search by another port of that block finds nothing.

alerts.md: a client or server with a port "must be at that port or have it in its block", and a word finds "the subscriber whose block has the port".
The control's subscriber is the client.
"""

import struct

from lib.base import CONTROL, main, must
from lib.clients import T0, pcap, saved
from lib.local import cli, up
from lib.user_rig import guesses


def body():
    up("--port-block", "192.0.2.0/24=512")
    if CONTROL:
        frames = guesses(T0, "192.0.2.50", "203.0.113.7", "root", 22, first_port=4200)
    else:

        def moved(f):
            return f[:34] + f[34:38].replace(struct.pack(">H", 21), struct.pack(">H", 4200)) + f[38:]

        frames = [(t, moved(f)) for t, f in guesses(T0, "203.0.113.7", "192.0.2.50", "root", 22, first_port=30000)]
    must(cli("ingest", "-r", pcap("a.pcap", frames), "--wait"))
    assert saved("--subject", "192.0.2.50")
    missed = [
        flag for flag in ("--client" if CONTROL else "--server", "--subject") if not saved(flag, "192.0.2.50:4100")
    ]
    return missed and f"{missed} with 192.0.2.50:4100 find no alert"


main(body)
