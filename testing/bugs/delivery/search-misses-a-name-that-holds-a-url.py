#!/usr/bin/env python3
"""`--subject` with an alert's own subject finds nothing, and exits with 0, if that name is an address in a URL, quotes or brackets,
as each Log4Shell probe is. In `control` the URL has a host name."""

from lib.base import CONTROL, T, main
from lib.clients import T0, ftp, ingest, pcap, saved, up
from lib.local import cli, meta, parse

HOST = "evil.example" if CONTROL else "192.0.2.7"
NAMES = [it.replace("HOST", HOST) for it in ("${jndi:ldap://HOST:1389/a}", "http://HOST/", "[HOST]", "'HOST'")]


def body():
    open(T + "/mine.seine", "w").write("rule refused { on login_failed { alert user } }\n")
    up("--rules", T + "/mine.seine")
    logins = [ftp(T0 + i, f"10.1.0.{i + 1}", 4000, name.encode(), b"p") for i, name in enumerate(NAMES)]
    ingest("-r", pcap("logins", sum(logins, [])), "--wait")
    assert [meta(it, "subject") for it in saved()] == NAMES
    runs = {name: cli("alerts", "--subject", name) for name in NAMES}
    return [f"{name}: exit {run.returncode}" for name, run in runs.items() if not parse(run.stdout)]


main(body)
