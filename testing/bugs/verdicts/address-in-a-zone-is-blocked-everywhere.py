#!/usr/bin/env python3
"""Customers reuse addresses in their VLANs, so the cluster has `--zones vlan`. In one of them, a lab's host that calls itself 8.8.8.8 guesses.

The block list, which has no zones, then holds 8.8.8.8 for the whole network. The control's host only logs in.
"""

from lib.base import CONTROL, main, must
from lib.clients import T0, pcap
from lib.local import cli, up
from lib.user_rig import blocked, login


def body():
    up("--network", "subscribers=100.64.0.0/10", "--zones", "vlan")
    frames = [f for i in range(22) for f in login(T0 + i, "8.8.8.8", 20000 + i, "10.0.0.1", "root", f"pw{i}", CONTROL)]
    must(cli("ingest", "-r", pcap("a.pcap", [(t, f[:12] + b"\x81\0\0\x64" + f[12:]) for t, f in frames]), "--wait"))
    return (listed := blocked()) and f"{listed} is blocked, though a handshake has proved it only within zone 100"


main(body)
