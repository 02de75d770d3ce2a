#!/usr/bin/env python3
"""docs/upgrading.md: an ingress from before 0.6.0 is stopped and started. Each live way is refused, says so, and costs no frame.

The ways are a reload, a new ingress beside the old one, and `seine upgrade`. Then the documented steps are taken, and the frames
that the old ingress has left in its spool are sent. It is 6cdc6deb, or with `0.4` a standby and a writer of 0.4.0."""

import os
import signal
import sys
import time

from lib.base import D, P, log, must, say
from lib.local import key, wait_for_taps
from lib.operator import NEW, S, alerts, cli, end, ingest, install, main, scan, sh, status, until, up
from lib.taps import counts, send, tap

OLD = os.environ["SEINE_0_4" if "0.4" in sys.argv else "SEINE_FORMAT_6"]
ROLES = {"writer": [], "standby": ["--standby"]} if "0.4" in sys.argv else {"writer": []}
ADVICE = "stop that one, upgrade the cluster, and then start this one"


def is_named(scanner, program=S):
    return until(lambda: f'"src_ip":"{scanner}"' in sh(program, "alerts", "--dir", D).stdout, 20)


def body():
    up("--shards", 16)
    tap("east", witness=False)
    for name, flags in ROLES.items():
        ingest(name, "east", *flags)
        wait_for_taps("east")
    time.sleep(3)
    send("east", scan("10.1.1.1"))
    assert is_named("10.1.1.1")
    install(NEW)
    wrong = []
    for name, flags in ROLES.items():
        P[name].send_signal(signal.SIGHUP)
        if not until(lambda name=name: ADVICE in log(name), 20):
            wrong.append(f"the {name}'s reload is not refused")
        beside = cli("ingest", "-i", "east=east", "--ring", "96MiB", *flags, t=20)
        if beside.returncode != 1 or ADVICE not in beside.stderr:
            wrong.append(f"a {name} beside it is not refused: {beside.stderr}")
    switch = cli("upgrade")
    if switch.returncode != 1 or "stop each `seine ingest`" not in switch.stderr:
        wrong.append(f"the upgrade is not refused: {switch.stderr}")
    send("east", scan("10.1.1.2"))
    if wrong or not is_named("10.1.1.2", OLD):
        return wrong or "the old ingress does not go on"

    must(cli("down"))
    send("east", scan("10.1.1.3"))
    time.sleep(1)
    end(*ROLES, sig=signal.SIGTERM)
    must(cli("upgrade"))
    ingest("new")
    has_spool = is_named("10.1.1.3")
    send("east", scan("10.1.1.4"))
    goes_on, east = is_named("10.1.1.4"), counts(status(), ["east"])["east"]
    say(east, [key(it)[1] for it in alerts()])
    return not (has_spool and goes_on and east["accepted"] == east["sent"]) and "frames are lost in the stop and start"


main(body, OLD)
