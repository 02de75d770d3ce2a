#!/usr/bin/env python3
"""Promise 1: each alert of the reference is raised.

Beside one healthy tap, the operator mistypes a name in `seine expect`, and ends the wait with `seine seal`, as that command advises.
That source never had a frame. Ten hosts then scan, with an ACK after each SYN. With `control` neither command is run."""

import time

from lib import operator
from lib.base import CONTROL, must, say
from lib.frames import frame
from lib.operator import cli, finish, status, verdict
from lib.operator_rig import time_goes_on, watched_tap
from lib.taps import send


def body():
    operator.up()
    watched_tap()
    if not CONTROL:
        must(cli("expect", "wets")), must(cli("seal", "wets"))
    assert time_goes_on(20), verdict()
    time.sleep(3)
    for scanner in (f"10.50.0.{n}" for n in range(1, 11)):
        for host in (f"10.200.{n}.9" for n in range(60)):
            send("east", [frame(scanner, host, 40000, 22, 2), frame(scanner, host, 40000, 22, 16, 2, 77)])
    time.sleep(7)
    missing, extra, count = finish(4)
    assert count["east"]["accepted"] == count["east"]["sent"], count
    say("absences:", status()["absences"], "withheld events:", status()["withheld_events"])
    return (missing or extra) and f"{len(missing)} alerts are missing, and {len(extra)} are false"


operator.main(body)
