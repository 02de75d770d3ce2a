#!/usr/bin/env python3
"""No fault. A SYN flood that is too much for one core hits tap a for 10 s. At the same time tap b gets a lasting load that fits easily.
Tap b must be whole again 15 to 20 s after the flood. `control`: no flood."""

import time

from lib.limits_rig import (
    CONTROL,
    SYN,
    arg,
    at,
    follow,
    in_memory,
    main,
    play,
    say,
    status,
    stream,
    taps,
    until,
    up_on,
    watch,
    web,
)


def body():
    in_memory("3g")
    up_on(1, "--keepers", 1, "--workers", 1, "--worker-nodes", 1, memory="6GiB")
    follow()
    taps("a", "b", flags=["--spool", "1GiB"], ring="256MiB")
    assert until(lambda: len(status().get("sources", [])) == 2, 30, 0.2)
    began = time.time() + 2
    [web(tap, 50, (0, 33), clients="172.16.0.0/12") for tap in "ab"]
    stream("b", arg("b", 70_000), (2, 33), "9.0.0.0/8", "100.65.0.0/16", 443, [(0, 0, SYN)])
    play(began, name="load")
    stream("a", arg("a", 300_000), (2, 12), "8.0.0.0/8", "100.64.0.0/16", 443, [(0, 0, SYN)])
    CONTROL or play(began)
    watch(began, 4)
    at(began + 27)
    before = status()["packets"]["refused"]
    at(began + 32)
    refused = status()["packets"]["refused"] - before
    say([(s["name"], s["accepted"], s["refused"]) for s in status()["sources"]])
    return refused and f"{refused} frames are refused 15 to 20 s after the flood"


main(body)
