#!/usr/bin/env python3
"""With a few hundred pattern rules, an ingress builds them on each tap's reading thread, and frames are lost for it.

The rules are the built-in ones and 300 patterns on web requests. No fault, and light traffic. One sensor has the tap east.
By default a second sensor with eight taps and one core runs too, and `rules apply` adds the patterns. `control` adds 3.
With `start` they are in force, and a second sensor with one tap is started: no frame that it has captured may be refused. Its `control` has 3 patterns.
"""

import os
import random
import sys
import time

from lib.base import CONTROL, T, main, stop
from lib.live import at, await_sources, delays, finish, gaps, ingest, source, traffic, up
from lib.local import cli, follow, status
from lib.taps import tap


def rules(count):
    R = random.Random(1)

    def word(k):
        return "".join(R.choice("abcdefghijklmnopqrstuvwxyz") for _ in range(k))

    def each(i):
        return f'rule p{i} {{ on stream r"(?i)(GET|POST) /{word(8)}[^\\r\\n]{{0,20}}{word(5)}=" from client port [80, 8080] {{ alert client }} }}\n'

    open(T + "/site.seine", "w").write("use builtin\n" + "".join(map(each, range(count))))
    return ["--rules", T + "/site.seine"]


def body():
    if "start" in sys.argv:
        up(*rules(3 if CONTROL else 300))
        tap("east", "west", witness=False)
        ingest("one", "east")
        await_sources("east")
        traffic("east", "west")
        at(2)
        ingest("two", "west")
        await_sources("east", "west")
        time.sleep(6)
        s = source("west")
        print({k: s[k] for k in ("accepted", "refused")}, gaps(s))
        return (
            s["refused"] > 700 and f"{s['refused']} captured frames were refused, {s['refused'] / 560:.1f} s of traffic"
        )
    eight = [f"w{n}" for n in range(8)]
    up()
    tap("east", *eight)
    follow()
    ingest("two", *eight, pre=["taskset", "-c", max(os.sched_getaffinity(0))])
    await_sources(*eight)
    ingest("one", "east")
    await_sources("east", *eight)
    time.sleep(2)
    traffic("east", *eight)
    at(2)
    assert not any(s["refused"] for s in status()["sources"])
    r = cli("rules", "apply", *rules(3 if CONTROL else 300), t=150)
    assert r.returncode == 0, r.stderr
    time.sleep(3)
    stop.set()
    for _ in range(3):
        try:
            await_sources("east", *eight)
            break
        except AssertionError:
            pass
    missing, extra, count = finish(2)
    print("slowest alert:", max(d for _, d in delays()))
    refused = sum(c["refused"] for c in count.values())
    return (missing or refused) and f"{refused} frames refused, {len(missing)} alerts missing"


main(body)
