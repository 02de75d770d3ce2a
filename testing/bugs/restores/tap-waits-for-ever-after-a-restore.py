#!/usr/bin/env python3
"""The keepers are stopped, copied and started while a tap runs. Its ingress is later reloaded. Then the copy is put back as the manual says, the ingress
exits with 1, and is started again with the same spool folder. Scanners that pass the tap from then on must be named within 15 s.
With `stop` there is no reload: the ingress is stopped with SIGTERM before the restore. With `control` it is neither reloaded nor stopped."""

import sys
import time

from lib.base import CONTROL, main, say
from lib.record import alerts, ingest, keepers, must, procs, sh, sig, start, status, tap, until, up
from lib.small import counts, scan, scanners, send, source


def while_keepers_are_stopped(command):
    sig("TERM", *keepers)
    for k in keepers:
        procs[k].wait(20)
        sh(command.format(k=k))
    start(*keepers)
    must("keepers", "wait")


def body():
    up(rules=None)
    tap("east", witness=False)
    ingest(writer := "first", "east")
    until(lambda: source("east"), 20, "the source")
    scanners("east", 1)
    until(alerts, 20, "alerts")
    while_keepers_are_stopped("cp -a data-{k} old-{k}")
    copied = len(alerts())
    until(lambda: len(alerts()) > copied + 6, 30, "alerts after the copy")
    if "stop" in sys.argv:
        sig("TERM", writer)
        assert procs[writer].wait(30) == 0
    elif not CONTROL:
        ingest(writer := "second", "east")
        assert procs["first"].wait(30) == 0
        time.sleep(2)
    while_keepers_are_stopped("rm -rf data-{k}; mv old-{k} data-{k}")
    say("the ingress exited with", procs[writer].wait(30))
    ingest("third", "east")
    until(lambda: source("east").get("attended"), 20, "the new ingress")
    time.sleep(2)
    send("east", scan("10.9.9.9"))
    is_named = until(lambda: alerts("--subject", "10.9.9.9"), 30)
    say(counts("east"), status().get("problems"))
    return not is_named and "30 s after the ingress was started again, no frame is accepted and no scanner is named"


main(body)
