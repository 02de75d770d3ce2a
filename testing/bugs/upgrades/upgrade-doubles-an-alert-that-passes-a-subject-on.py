#!/usr/bin/env python3
"""No upgrade doubles an alert. A rule passes on the `subject` of another's alert, which is the account `CORP\\alice`.

0.4.0 escapes that subject twice, and this build once. After the switch the store replays its log, raises the saved alert again under the new spelling,
and the log takes it for a new one, though no packet has come. With `control` the account is `alice`."""

import os

from lib.base import CONTROL, T, must, say
from lib.clients import T0, ftp
from lib.frames import frame, pcap
from lib.local import key
from lib.operator import NEW, alerts, cli, install, main, until, up

RULES = """
rule refused { on login_failed { alert user } }
rule passed_on { on alert refused { alert subject } }
"""


def body():
    with open(T + "/site.seine", "w") as file:
        file.write(RULES)
    up("--rules", file.name)
    login = ftp(T0, "10.5.5.5", 4000, b"alice" if CONTROL else b"CORP\\alice", b"guess")
    ticks = [(T0 + at, frame("10.9.9.9", "10.9.9.8", 1, 2, 16)) for at in (10, 20, 30)]
    must(cli("ingest", "-r", "s=" + pcap(T + "/1.pcap", login + ticks), "--more"))
    assert until(lambda: len(alerts()) == 2, 15)
    install(NEW)
    must(cli("upgrade"))
    is_doubled = until(lambda: len(alerts()) > 2, 3)
    say([key(it) for it in alerts()])
    return is_doubled and "one login has two alerts of one rule"


main(body, os.environ["SEINE_0_4"])
