#!/usr/bin/env python3
"""The alert log's leader is cut from the other keepers, paused or killed, while clients read the API at every keeper. A page may be short only at the log's end,
so it must hold every alert that `alerts --follow` had printed before it was asked for. With `control` there is no fault."""

import random
import sys
import time

from lib.base import CONTROL, main, say
from lib.base import stop as done
from lib.record import R, cut, follow, get, ingest, keepers, leader, links, must, sig, start, tap, thread, until, up
from lib.small import scanners, source


def body():
    up(rules=None)
    tap("east", witness=False)
    ingest("east", "east")
    until(lambda: source("east"), 20, "east")
    follow()
    scanners("east", 1, 0.05)
    time.sleep(3)
    short, pages, known, how = [], [0], [0], ["none"]

    def read(k):
        while not done.wait(0.03):
            had = max(len(R["seen"]), known[0])
            code, head, body = get(k, f"/api/alerts?from={max(0, had - 5)}&mark=current&limit=1000")
            if code != 200:
                continue
            pages[0] += 1
            got = len(body.splitlines())
            known[0] = max(known[0], int(head["Seine-Next-Offset"]) * bool(got))
            if got < min(5, had):
                short.append((how[0], k, had, got))
                say(f"{how[0]}: {k} gave {got} alerts from offset {had - 5}, but {had} had been read before")

    [thread(read, k) for k in keepers]
    end = time.time() + 80
    while time.time() < end and len(short) < 5:
        k = leader("alert")
        how[0] = h = "none" if CONTROL else random.choice(sys.argv[1:] or ["cut", "pause", "kill", "all"])
        if h == "cut":
            cure = cut(links(k, keepers))
            time.sleep(3)
            cure()
        if h == "pause":
            sig("STOP", k)
            time.sleep(3)
            sig("CONT", k)
        if h == "kill":
            sig("KILL", k)
            time.sleep(0.5)
            start(k)
        if h == "all":
            sig("KILL", *keepers)
            start(*keepers)
        must("keepers", "wait")
        time.sleep(3)
    say(pages[0], "pages")
    assert pages[0] > 100
    return short and f"{len(short)} pages ended before alerts that had been read already"


main(body)
