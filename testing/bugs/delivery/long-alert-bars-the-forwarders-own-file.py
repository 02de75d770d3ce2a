#!/usr/bin/env python3
"""A rule's evidence holds long user names from the traffic, so that one alert's line is over 1 MiB. The forwarder writes it, and at its next start says
that no forwarder wrote the file. It forwards no later alert. In `control` the names are short."""

import os

from lib.base import CONTROL, T, main, must
from lib.clients import EVE, T0, ftp, ingest, pcap, up
from lib.local import cli

TYPES, USERS = ", ".join(["text"] * 6), ", ".join(["user"] * 6)
EVIDENCE = ", ".join(f"part{n}: seen[client].samples" for n in range(16))


def body():
    open(T + "/mine.seine", "w").write(
        f"rule mine {{ table seen[addr]: set<{TYPES}> within window on login_failed {{ seen[client].add({USERS})\n"
        f"if seen[client].count >= 10 {{ alert client with {{ {EVIDENCE} }} }} }} }}"
    )
    up("--rules", T + "/mine.seine")
    names = [b"%d" % n + b"\xff" * (5 if CONTROL else 250) for n in range(10)]
    logins = [ftp(T0 + n, "10.5.5.5", 4000 + n, name, b"guess") for n, name in enumerate(names)]
    ingest("-r", pcap("tap.pcap", [frame for login in logins for frame in login]), "--wait")
    must(cli("forward", "--to", EVE, "--once"))
    print(os.path.getsize(EVE), "bytes")
    again = cli("forward", "--to", EVE, "--once")
    return again.returncode and again.stderr


main(body)
