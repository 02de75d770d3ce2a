#!/usr/bin/env python3
"""West's machine is gone, and a new ingress of east and west waits. The operator seals west once, as the status advises, and is cut off for 4 s
before the answer comes. The new ingress must go on with west. Control's followers pause for a moment, so that the cut finds the request
on its way. With `control` the operator is not cut off."""

import threading
import time

from lib.base import CONTROL, main, say
from lib.record import cut, ingest, keepers, leader, links, procs, run, sig, tap, until, up
from lib.small import compare, scanners, source, verdict


def body():
    up(rules=None)
    tap("east", witness=False)
    tap("west")
    run("old", "ingest --dir c/access/ingress -i west=west --ring 96MiB --spool-dir lost")
    until(lambda: source("west"), 20, "west")
    time.sleep(1)
    sig("KILL", "old")
    time.sleep(1)
    ingest("new", "east", "-i west=west")
    scanners("east", 1)
    time.sleep(3)
    first = leader("control")
    followers = [k for k in keepers if k != first]
    sig("STOP", *followers)
    run("seal", "seal --dir c west")
    time.sleep(0.3)
    cure = cut([] if CONTROL else links("seal"))
    sig("CONT", *followers)
    time.sleep(4)
    assert source("west")["standing"] == "open" and source("west")["attended"], "the new ingress has not taken over"
    cure()
    say("seine seal exits with", procs["seal"].wait(30))
    stop = threading.Event()
    scanners("west", 2, stop=stop)
    time.sleep(3)
    stop.set()
    time.sleep(2)
    say(source("west")["standing"], verdict(), open("new.log").read().splitlines()[-1:])
    missing, _ = compare()
    return missing and f"{len(missing)} scans on west are not named"


main(body)
