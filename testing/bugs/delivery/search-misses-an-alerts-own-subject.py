#!/usr/bin/env python3
"""`--subject` with an alert's own subject finds nothing, or is refused, if that name has digits and dots after a sign.

In `control` the names have none.
"""

from lib.base import CONTROL, T, main
from lib.clients import T0, ftp, ingest, pcap, saved, up
from lib.local import cli, meta, parse

NAMES = ["bob", "a+b"] if CONTROL else ["bob+10.1.2.3", "user:1.2.3.4", "cisco|192.0.2.7", "test#1.0", "123.xxx"]


def body():
    open(T + "/mine.seine", "w").write("rule refused { on login_failed { alert user } }\n")
    up("--rules", T + "/mine.seine")
    logins = [ftp(T0 + i, f"10.1.0.{i + 1}", 4000, name.encode(), b"p") for i, name in enumerate(NAMES)]
    ingest("-r", pcap("logins", sum(logins, [])), "--wait")
    assert [meta(it, "subject") for it in saved()] == NAMES
    runs = {name: cli("alerts", "--subject", name) for name in NAMES}
    return [f"{name}: exit {run.returncode}" for name, run in runs.items() if not parse(run.stdout)]


main(body)
