#!/usr/bin/env python3
"""docs/live-taps.md: a writer whose link goes down waits 11 s for a standby that is away. Each of 12 taps has a writer and a standby, with a mirror each.
The standbys are cut off for 6 s, and meanwhile each writer's link is down for about 1.5 s. Now and then a writer does not wait, and the frames that its
standby holds are lost and in no count. With `control` the links stay up."""

import contextlib
import threading
import time

from lib.base import CONTROL, main, say
from lib.record import catch_up, cut, links, run, sh, status, tap, thread, until, up
from lib.small import count, scan, send

TAPS = range(12)


def mirror(stop):
    while not stop.wait(0.1):
        for n in TAPS:
            frames = scan(f"10.1.{n}.1", 1)
            for name in (f"a{n}", f"b{n}"):
                with contextlib.suppress(OSError):
                    send(name, frames)


def have(test):
    return sum(map(test, status().get("sources", []))) == len(TAPS)


def body():
    up(rules=None, workers=1, flags="--shards 16")
    tap(*[f"{side}{n}" for side in "ab" for n in TAPS], witness=False)
    line = "ingest --dir c/access/ingress --ring 8MiB "
    run("writer", line + "--spool-dir spool-a " + " ".join(f"-i t{n}=a{n}" for n in TAPS))
    until(lambda: have(bool), 30, "the sources")
    run("standby", line + "--spool-dir spool-b --standby " + " ".join(f"-i t{n}=b{n}" for n in TAPS))
    until(lambda: have(lambda it: bool(it.get("standbys"))), 30, "the standbys")
    thread(mirror, stop := threading.Event())
    time.sleep(5)
    cure, began = cut(links("standby")), time.time()
    time.sleep(2.5)
    for state in ("up" if CONTROL else "down", "up"):
        for n in TAPS:
            sh(f"ip link set a{n}o {state}")
            time.sleep(0.03)
        time.sleep(1)
    cure()
    assert time.time() - began < 11, "the cut was too long"
    time.sleep(3)
    stop.set()
    catch_up()
    lost = {it["name"]: count["b" + it["name"][1:]] - it["accepted"] for it in status()["sources"]}
    for it in status()["sources"]:
        if lost[name := it["name"]]:
            unseen = count["b" + name[1:]] - count["a" + name[1:]]
            say(name, f"lacks {lost[name]}; its writer missed {unseen};", it["refused"], "refused", it["blind_spans"])
    return any(lost.values()) and f"frames are lost on {sum(map(bool, lost.values()))} taps"


main(body)
