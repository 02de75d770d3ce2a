#!/usr/bin/env python3
"""A tap has a writer and, on another copy of its mirror, a standby that has captured for long. The cluster is upgraded from the last release, and the
ingresses follow by themselves. The writer dies just as the keepers switch, and is back 8 s later with its spool. The standby's machine
has no fault, and both captures share many frames that do not recur. No frame may be lost.
With `control` the ingresses are reloaded before the switch. With `same-build` all of it runs on $SEINE,
and the standby is reloaded instead. With `soon` the writer is back after 1 s, and with `gone` never.
With `lull` it is back as soon, and no frame comes between the switch and its death, which waits for both successors."""

import os
import shutil
import sys
import time

from lib import base, record, taps
from lib.base import CONTROL, T, main, say
from lib.record import alerts, gid, keepers, procs, run, sh, sig, start, status, tap, until, up
from lib.small import count, scanners, source

NEW, OLD = base.S, os.environ["SEINE_FORMAT_7"]
SAME = "same-build" in sys.argv


def install(program):
    shutil.copy(program, T + "/seine~")
    os.rename(T + "/seine~", T + "/seine")


def signal_all(name, number):
    """A process and its successor."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            os.stat("/proc/" + pid).st_gid == gid(name) and os.kill(int(pid), number)
        except OSError:
            pass


def body():
    record.S = T + "/seine"
    install(NEW if SAME else OLD)
    up(3, 1, rules=None)
    tap("east", "copy", witness=False)
    sh(
        "tc qdisc add dev easto clsact; tc filter add dev easto egress protocol all u32 match u32 0 0 action mirred egress mirror dev copyo"
    )
    run("writer", "ingest --dir c/access/ingress -i east=east --ring 96MiB --spool-dir spool-writer")
    until(lambda: source("east"), 20, "the writer")
    time.sleep(2)
    run("standby", "ingest --dir c/access/ingress -i east=copy --ring 96MiB --spool-dir spool-standby --standby")
    time.sleep(2)
    end = base.threading.Event()
    sender = scanners("east", 1, every=0.1, stop=end)
    time.sleep(8)
    assert source("east")["standbys"] == 1
    install(NEW)
    if CONTROL:
        sig("HUP", "writer", "standby")
        time.sleep(2)
    if "lull" in sys.argv:
        end.set()
        sender.join()
    sig("TERM", *keepers)
    [procs[k].wait() for k in keepers]
    start(*keepers)
    if "lull" in sys.argv:
        until(lambda: all("is capturing" in base.log(it) for it in ("writer", "standby")), 30, "the successors")
        time.sleep(0.4)
    else:
        time.sleep(0.8)
    signal_all("writer", 9)
    if "lull" in sys.argv:
        sender = scanners("east", 2, every=0.1, stop=(end := base.threading.Event()))
    say("the writer is killed")
    if SAME:
        time.sleep(1)
        sig("HUP", "standby")
    if "gone" not in sys.argv:
        time.sleep(1 if {"soon", "lull"} & set(sys.argv) else 8)
        start("writer")
    now = time.time()
    resumed = until(lambda: status().get("saved_ns", 0) > (now + 2) * 1e9, 30)
    end.set()
    sender.join()
    time.sleep(4)
    east, named = (
        source("east"),
        len({a["src_ip"] for a in alerts() if a["alert"]["metadata"]["rule"] == ["address_scan"]}),
    )
    spans = [
        (round(b["from_ns"] / 1e9 - base.BEGAN, 2), round(b["until_ns"] / 1e9 - base.BEGAN, 2), b["frames"])
        for b in east["blind_spans"]
    ]
    say(
        f"sent {count['east']},",
        {k: east[k] for k in ("accepted", *taps.LOSSES)},
        f"gaps {spans}; {named} of {count['east'] // 26} scanners named",
    )
    if not resumed:
        return "all alerts wait: " + str(status()["problems"])
    return (
        east["accepted"] != count["east"]
        and f"{count['east'] - east['accepted']} frames and {count['east'] // 26 - named} alerts are lost"
    )


main(body)
