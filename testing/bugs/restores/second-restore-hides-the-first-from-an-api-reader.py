#!/usr/bin/env python3
"""An API reader has read 20 alerts. The cluster is restored from a backup of the first 10, and saves 30 others. It is then moved
by a second backup and restore. The reader asks for offset 20, and must be refused with or without its mark, or it never sees the new alerts 10 to 19. With `control` it asks before the move."""

from lib.base import CONTROL, D, T, main, must
from lib.clients import get, pcap, scans, up
from lib.local import N, cli, nodes


def feed(d, first, count):
    must(cli("ingest", "-r", pcap(f"{first}.pcap", scans(first, count, 0.01)), "--wait", d=d))


def restore(old, backup, new):
    must(cli("down", d=old))
    must(cli("restore", "--from", backup, "--keepers", 1, "--workers", 2, "--memory", "1GiB", d=new))
    N.update(nodes(new))


def body():
    up("--keepers", 1)
    feed(D, 0, 10)
    must(cli("backup", "--to", T + "/b1"))
    feed(D, 20_000, 10)
    head = get("keeper-1", "/api/alerts")[1]
    assert head["Seine-Next-Offset"] == "20"
    restore(D, T + "/b1", T + "/r1")
    feed(T + "/r1", 40_000, 30)
    if not CONTROL:
        must(cli("backup", "--to", T + "/b2", d=T + "/r1"))
        restore(T + "/r1", T + "/b2", T + "/r2")
    codes = [get("keeper-1", "/api/alerts?from=20&mark=" + mark)[0] for mark in ("", head["Seine-Log-Mark"])]
    return codes != [400, 409] and f"an offset of the lost log gets {codes}, so its reader skips 10 alerts"


main(body)
