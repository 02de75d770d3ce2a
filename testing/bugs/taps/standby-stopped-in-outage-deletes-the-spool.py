#!/usr/bin/env python3
"""A tap has a writer and a standby with one spool folder. During an outage of the keepers both are restarted in turn with SIGTERM, and one of them always
captures. Each must leave its frames in the spool, so no scanner may go unnamed. But the standby deletes all that it holds, and all that the writer left.
With `control` the standby is left running."""

import threading
import time

from lib.base import CONTROL, main, say
from lib.record import catch_up, ingest, keepers, must, procs, sig, start, tap, until, up
from lib.small import compare, counts, scanners, source


def restart(name, flags=""):
    sig("TERM", name)
    say(name, "exited with", procs[name].wait(30), open(name + ".log").read().splitlines()[-1:])
    time.sleep(1)
    ingest("new-" + name, "east", flags)
    time.sleep(2)


def body():
    up(rules=None)
    tap("east")
    ingest("writer", "east")
    until(lambda: source("east"), 20, "the source")
    ingest("standby", "east", "--standby")
    until(lambda: source("east").get("standbys"), 20, "the standby")
    stop = threading.Event()
    scanners("east", 1, every=0.25, stop=stop)
    time.sleep(3)
    sig("KILL", *keepers)
    time.sleep(5)
    restart("writer")
    CONTROL or restart("standby", "--standby")
    start(*keepers)
    must("keepers", "wait")
    time.sleep(3)
    stop.set()
    catch_up()
    missing, _ = compare()
    return missing and f"{len(missing)} scans are not named; {counts('east')}"


main(body)
