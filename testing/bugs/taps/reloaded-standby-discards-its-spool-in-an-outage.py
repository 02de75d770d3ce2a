#!/usr/bin/env python3
"""The keepers are away, and the writer crashes meanwhile, so only its standby has the tap's frames. The standby is reloaded. It goes
by what control said before the outage, that a writer has all, so it deletes its spool and exits with 0. The writer is then started again,
and the frames from its crash to the reload are missed. With `dead` the writer stays away, and all alerts stop as well.
With `control` there is no reload."""

import signal
import sys

from lib.base import CONTROL, T, log, main
from lib.live import at, await_sources, finish, ingest, keepers, traffic, up
from lib.local import sig
from lib.taps import tap


def body():
    up()
    tap("east")
    writer = ingest("writer", "east")
    await_sources("east")
    standby = ingest("standby", "east", flags=["--standby", "--spool-dir", T + "/standby"])
    traffic("east")
    at(4)
    sig("STOP", *keepers())
    at(6)
    writer.kill()
    at(14)
    CONTROL or standby.send_signal(signal.SIGHUP)
    at(17)
    "dead" in sys.argv or ingest("again", "east")
    at(20)
    sig("CONT", *keepers())
    at(32)
    print("the first standby:", standby.poll(), log("standby").split("\n")[-4:])
    missing, _, count = finish()
    return missing and f"{len(missing)} alerts are missing; {count['east']}"


main(body)
